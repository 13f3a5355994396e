# A restore of four or more log nodes reported no loss

A model suspected it from the code. It was reproduced in the simulation, and not on real processes.

**Cause.** A and B are present, and their record names A, B and C. A seal had added D, which acknowledged writes together with C. One absent replica counted as no loss.
Records were copied to the disks in the background, so A and B might have no trace of the seal.

**Fix.** A seal adds a node only once two of the shard's holders have a durable copy of the claim that names it. A restore that lacks at most one holder of its newest copy
then knows every node that can have acknowledged an entry; otherwise it reports a possible loss. The copies of all shards share two files, which are overwritten in turn, so a full
disk usually accepts the write.

| Rejected option | Reason |
| --- | --- |
| Report any two absent nodes | Two of each shard's three disks must suffice for a restore. |
| Answer a fence only once the copy is durable | A full or hung disk would block the seal, and so all reads. |
| Report two absent nodes only if a record has a claim | The first fix. The fenced node may stop, or be full, before it has copied the claim. |

**Cost.** A seal that adds a node waits for one fsync on two holders. If only one holder can store the copy, the seal proceeds without the new node after `log.failure-timeout`,
and writes wait for a second holder. Until a failover's former replicas have left the record, a restore that lacks two holders needs `--allow-data-loss`.

**Test.** `RestoreProofTest` restores from every subset of the disks under random faults. `RestoreLossReportTest`, `ShardRecordFilesTest`.

The new disk writes shifted the simulation's random numbers, which showed that `keepsPositionsWhenATrimOvertakesAFollower` assumed two requests in flight to arrive in order.
It now checks the one with the lowest position, and still fails without the fix that it covers.
