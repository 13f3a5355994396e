# Storage: suspected bugs, and what remains open

## Suspicions that did not hold

Models raised them from the code.

| Suspicion | Result |
| --- | --- |
| A seal with one running holder exposes an entry that has one copy | It needs proof of a second disk. `PartialFaultTest` destroys the holder's disk afterwards, and `RestoreProofTest` restores from every subset of the disks under such faults. |
| A restore loses an import or a retention from just before the loss of the metadata | The barrier of each carries its catalog commit. `ArchiveChangeRestoreTest` |
| A clock that is 250 ms wrong decides the time | By the code, a process uses its own clock within 250 ms of the median, about the error of a measurement. `now()` and expiry are off by that much at most. |
| A tiering node that starts while a marker gives 404 exits | It does, before it writes or trims, since it cannot tell that from a wrong store. A store that loses objects is outside the fault model, and a supervisor's next start succeeds. |

## One metadata node is lost, and another restarts

Waiting is the only safe behavior, [as in the log](bugs/two-restarted-log-nodes-wait.md). A is unreachable, B has restarted and C runs. Two histories give B and C the same state:

1. Nothing was committed after C's last transaction.
2. A and B committed a write without C, in a new epoch if C led, and B has returned with an older copy of its disk.

A quorum of B and C loses the write in the second, as `EnsembleRecoveryTest.damagedAndLaggingServersDoNotRollBackAWrite` does without the guard.
Starting A with an empty disk declares that A is the damaged one, and ends the wait.

## Open

| Bug | Why it is open | Test |
| --- | --- | --- |
| The metadata leader has diverged | Followers compare their digests with the leader's, so each takes itself for the damaged one. Comparing digests at the start helps only if all three zxids are equal. After such a leader has committed, each side may hold writes that the other lacks, so no database is discarded. | `EnsembleDivergenceTest.leaderWithADivergedSnapshotRepairsItself` |
| A busy Kafka source after a restore from the bucket alone | [It needs each stream's sequence numbers in the archive](bugs/restore-loses-offsets-of-idle-source.md). | `KafkaBucketRestoreTest` |
| Key indexes fill disks | [Fixed later](key-locator.md#decision). Ascending keys do not help a scan: after 100 new keys, `count(*)` on 500,000 archived rows took 14.5 MB on the workers with either kind. | `KeyIndexSizeTest` |
