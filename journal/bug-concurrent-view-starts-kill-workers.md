# Large views that start concurrently end the workers

- **Status:** Open.
- **Found by:** a tester, which is a model.
- **How it showed:** On a cluster with `--heap 5GiB`, 50 concurrent panels with 30,000 groups and 30 sums each ended both workers with `OutOfMemoryError` at their second execution.
  With `sonmar.cache = off`, all executions succeeded.
- **Cause,** from reading, without a heap dump: `maxStateBytes` bounds one view, and nothing bounds the total of those that are starting. A delta's budget is closed before the delta is applied.
  `ViewStarter.installState`, `Views.seedView`, `Views.sendCheckpoint` and the decoding of a standby's state allocate without a reservation. New states count only at the next eviction, every 2 s.
- **Tried:** Refusing a start when concurrent deltas over 1 MiB exceeded a limit, in `WorkerPeers` and in `installState`, and evicting as soon as a state was installed.
  A worker still ran out of memory in the one run, so the change was not committed. It did not cover checkpoints, which copy and encode each new state, or outputs.
- **Design,** not built: One reservation follows a state from its delta to its eviction, and grows before each allocation. It never waits, so it cannot deadlock.
  A start that does not fit becomes a scan, and a checkpoint that does not fit is skipped, by the sender or the receiver. Small views have a reserve.
- **Test:** `ViewHeapTest`. It is skipped if a worker exits or a panel fails or times out, and fails on a wrong answer.
