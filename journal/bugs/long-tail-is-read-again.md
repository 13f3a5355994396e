# Workers that restart during a catch-up read the tail again and again

**Found by** the first [full-size run](../recovery-at-full-size.md).

**How it showed.** No query of `events` was answered for 6.5 minutes after a restart of all workers. Four to six minutes in, they failed to read an early position of the log, which had expired.

**Cause.** We had blamed the old snapshot of the restored views, but a store adopts the newest within seconds. The tail's read was lost instead:

1. A tail counted as idle 30 s after it was last asked for, also while all its users waited for it. They then asked again, and got a new tail that started from the beginning.
2. The follower could trim the tail to a newer snapshot under a waiting reader, with the same effect.
3. A load listed its files before that wait, and failed if they had expired after it.

**Fix.** A tail that is being read is not idle, and no trim passes the start of a waiting reader. A load or a read of changes whose snapshot has expired continues with the store's current one (`SnapshotReads`), and the tail that it has read serves that too.

One worker restarted under a trickle of inserts, with a tail of 16M rows in the offloaded log, an object-store latency of 600 ms, `cut.retention=60s` and tiering just resumed.
Its restored view was answered correctly after 165 s before, and after 110 and 102 s now; a keyed tail of 12M rows now took 116 s. These are single runs on a shared machine, and none met an expired file, which only the tests cover.
Two earlier runs took 15 s, probably because the log had not been trimmed yet. Without inserts there was no difference: a load alone keeps its tail, and a read of changes did not.

**Cost.** None was measured. The first answer still waits for one read of the whole tail.

**Test.** `TailStoreTest.tailIsNotIdleDuringALongRead` and `trimKeepsTheRangeOfARunningRead`, and `SnapshotReadsTest`.
