# After a restart of all workers, some loaded and followed other workers' shards

**Found by** a developer, which is a model, in the logs of [the power loss at full size](../recovery-at-full-size.md#faults).

**How it showed.** Panels failed for 218 s. Nine of twelve workers logged `Restored ... views` two to six times. Minutes later those nine still received 32 to 45 MB/s, where the other three received 23 to 28,
and most of them had 1 to 4 GB less memory available than two of those three.

**Cause.** The workers registered over 3 s. Each change of a group canceled a warm-up, but not its restore, which read all saved views again and then opened stores for the shards of its own moment.
Such a store also had an owned shard, so it never fell idle. It loaded the windows of all its shards, followed their tails, and matched no store of the replica, so neither could copy from the other.

**Fix.** A restore cancels the previous one, and opens only the shards that are still owned when it has read the saved views. The marker of an unfinished restore counts only if another process wrote it.
With six workers of which two start late, that [cut the download from 674 to 298 MB](../worker-failover.md#result), and the last failure came after 54 s instead of 84 s, with as many failures.

**Cost.** None known. A worker that registers after the others have opened their stores still leaves them with divided stores, from which a replica cannot copy.

**Test.** `ViewRecoveryTest.restoreOmitsTheShardsThatAreNoLongerOwned` and `restoreCancelsThePreviousOne`.
