# Restore from the log disks

## Problem

After the loss of all metadata nodes, a restore used the bucket alone, and the operator emptied the log disks. That discarded
acknowledged rows, idempotency keys and recent saved cuts. Kafka offsets existed only in ZooKeeper.

Keeping the entries is not enough. Three things that give them meaning were also only in ZooKeeper: the shard records, which say
which entries are committed; the catalog changes since the backup, without which a `TRUNCATE` is undone and a new table's rows have
no table; and the Kafka registers.

## Options

None of the rejected options was built.

| Question | Option | Result |
| --- | --- | --- |
| Entries | Copy them to the bucket and start an empty log | Rejected: it loses the deduplication state, so a client's retry or a half-written Kafka batch would repeat rows. |
| | Leave them in place and rebuild the shard records | Chosen. The ordinary seal and backfill bring back three replicas. |
| Shard records | Infer them from the entries alone | Not enough. An epoch's uncommitted tail looks committed if the next epoch is empty, a trimmed start looks like a real one, and nothing says which disks are absent. |
| | Fsync each record on the replicas before it takes effect | Rejected: it adds a disk write to each failover, and fails on a full disk. |
| | Store copies in the background, and infer only later epochs | Chosen. Inference also handles disks of a version that stored no copies. |
| Catalog | Write a backup before acknowledging DDL | Rejected: DDL would fail while the object store is down. |
| | Put the whole catalog in each barrier | Rejected: creating n tables would write n^2 definitions to every shard. |
| | Put each commit in its barrier | Chosen. It costs one more cut round for each barrier. |
| Kafka offsets | Append each register value to the log before its batch | Chosen. It costs one more append for each batch. Tiering copies the registers to the bucket before it trims. |
| `sonmar.backup()` | Tier every table | Rejected: it fails for a paused table, and omits the log of a saved cut. |
| | Offload the log up to a fresh cut, without trimming | Chosen |

## Details that the first design missed

- A cut can be saved after a backup, at a catalog version before it. The backup has already dropped that version's changes, so
  the barrier carries them, with the later removals of their IDs.
- Restored positions may be reused where a disk was lost, so every restore changes the log's ID. The disks that took part get a
  marker file for the new ID, and any other disk is refused: it may hold different entries under the same epoch and position.
  A process that was paused during the restore finds the new ID with its next ZooKeeper session, and cannot join until it restarts.

## Known limits

- From the bucket alone, a busy Kafka source cannot continue exactly once. Snapshots and segments end inside a batch and keep no
  sequence numbers. The restore leaves such a source without offsets.
- If the metadata is lost between a seal and the first background copy of its record, the old epoch's uncommitted tail is kept.
  Its writers [get an unknown outcome](bugs/restore-commits-refused-write.md).
