# Concurrent wide results end a worker (open)

- **Found by:** a developer, which is a model, while it checked other servers for [a log node's bug](bug-unsent-log-replies-exhaust-memory.md).
- **How it showed:** 64 clients each ran `SELECT id + N, repeat(body, 250)` over 2,000 rows, with results of 16 MB. The only worker, with a heap of 256 MiB, exited with `Java heap space`.
  All queries failed 30 s later with `no worker has been registered`. It needs no fault. No wrong answer was seen.
- **Cause:** Evaluation fills the heap, not result pages. In a heap dump, 31 scans were inside `Projection`, all on their own virtual threads and none in the scan pool.
  Of 218 MiB in arrays over 100 KB, `VectorBuilder`s on their stacks held 167 MiB, mostly 8 MB each, and their local variables 36 MiB. No page held any.
  - No budget counts values while they are computed. `GrowthLimit` bounds each vector, by at least 4 MiB, and assumes one batch for each core. A builder doubles its array, so it takes up to twice the limit.
  - `ScanScheduler.limitByHeap` gives this heap a pool of 8 threads. But `Account.runStep` runs each scan's first step inline, and nothing on the worker bounds the number of those steps.
  - With `-XX:ActiveProcessorCount=4` the worker exited too, with 172 MiB in builders, so the core count is no bound either.
- **Larger heaps:** `--heap 5GiB --workers 1` gives the worker 1,545 MiB. On 32 shared cores it returned all rows to 64 and to 256 queries of 16 MB, and to 80 of 64 MB, in one run each. Sizes in between were not tried.
- **Fix:** None. It was found too late to change and test the memory accounting of every scan. This design is untried:
  - An inline step takes one of a worker's `limitByHeap` permits without waiting, and otherwise goes to the pool, where a new scan ranks first.
  - That may not suffice, because the pool grows by a thread for each overlong step, and paused steps keep their builders. A builder that grows past about 1 MiB should therefore reserve from a budget of the node.
    If that fails, it throws `VectorTooLargeException`, so that its batch is split. A single row waits, and holds nothing meanwhile.
  - Pages may be the next holder: `ScanRegistry` takes about 8 MiB for a reply and reserves nothing. They need a reservation until the socket has taken them, like the log's `ReplyBudget`.
- **Test:** `WideResultHeapTest`. The bug depends on timing, so the test aborts itself instead of having `@ExpectedToFail`. It fails on a result of the wrong size. With a fix, its assumptions become assertions.
