# Concurrent wide results ended a worker

- **Found by:** a developer, which is a model, while it checked other servers for [a log node's bug](unsent-log-replies-exhaust-memory.md).
- **How it showed:** 64 clients each ran `SELECT id + N, repeat(body, 250)` over 2,000 rows, with results of 16 MB. The only worker, with a heap of 256 MiB, exited with `Java heap space`.
  All queries failed 30 s later with `no worker has been registered`. It needs no fault. No wrong answer was seen.
- **Cause:** Evaluation fills the heap, not result pages. In a heap dump, 31 scans were inside `Projection`, all on their own virtual threads and none in the scan pool.
  Of 218 MiB in arrays over 100 KB, `VectorBuilder`s on their stacks held 167 MiB, mostly 8 MB each, and their local variables 36 MiB. No page held any.
  - No budget counts values while they are computed. `GrowthLimit` bounds each vector, by at least 4 MiB, and assumes one batch for each core. A builder doubles its array, so it takes up to twice the limit.
  - `ScanScheduler.limitByHeap` gives this heap a pool of 8 threads. But `Account.runStep` runs each scan's first step inline, and nothing on the worker bounds the number of those steps.
  - With `-XX:ActiveProcessorCount=4` the worker exited too, with 172 MiB in builders, so the core count is no bound either.
- **Larger heaps:** `--heap 5GiB --workers 1` gives the worker 1,545 MiB. On 32 shared cores it returned all rows to 64 and to 256 queries of 16 MB, and to 80 of 64 MB, in one run each. Sizes in between were not tried.
- **Second cause:** The first attempt bounded only scans, and the worker still exited. A heap dump had 28 builders with 160 MiB, and the gateway was waiting for `worker.call-cache`:
  the cache evaluates a small table's query on the request's own virtual thread, before any scan.
- **Fix:**
  - A builder of computed values reports when it passes 1/2048 of the heap with over 256 bytes a row (`WideValues`). Its step then waits for a permit (`WideStepPermits`):
    one for each core, and at most one for each 64 MiB of heap. Scans and the cache's three evaluations share them. Narrow steps take none.
  - A step releases its permit between batches; a scan does so after its time slice. If no holder has made progress for 2 s, one waiter proceeds, so that no order of locks can deadlock.
  - At most one inline step runs for each 32 MiB of heap, and further ones go to the pool. A waiter with a small input leaves its inline slot to others.
  - Spilled results are sent a few at a time, one for each 128 MiB of heap and at least two. Results in memory are already in a budget, and never wait.
- **Rejected:** Throwing `VectorTooLargeException` when no permit is free, since not every caller can split its batch, and a query would fail by chance.
  `ReplyBudget` for pages: a page's size is unknown before it is read, and a scan keeps the rest of a batch between polls.
- **Checked:** 64 clients each, on a worker of 256 MiB: three wide columns, values of 1 MB, a maximum, a sort, a larger table, stored wide values, and many rows of 224 bytes. The worker survived all.
  The machine's load was over 200 on 32 cores, so some clients reached the script's timeouts, and no time was measured.
- **Cost:** Wide steps run at most four at a time with 256 MiB. A spilled result takes one more round trip, and may wait for others; behind a paused gateway, for up to 20 s. [Small scans of long values wait too](small-scan-waits-behind-wide-queries.md).
- **Not covered:** Values that a gateway computes itself take no permit.
- **Test:** `WideResultHeapTest`, `WideStepPermitsTest`, `ScanSchedulerTest`.
