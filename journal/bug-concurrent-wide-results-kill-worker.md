# Concurrent wide results end a worker (open)

- **Found by:** a developer, which is a model, while it checked other servers for [a log node's bug](bug-unsent-log-replies-exhaust-memory.md).
- **How it showed:** 64 clients each ran `SELECT id + N, repeat(body, 250)` over 2,000 rows, with results of 16 MB. The only worker, with a heap of 256 MiB, exited with `Java heap space`.
  All queries failed 30 s later with `no worker has been registered`. It needs no fault. No wrong answer was seen.
- **Cause:** Not determined yet.
- **Fix:** None. It was found too late to change and test the memory accounting of every scan.
- **Test:** `WideResultHeapTest`. The bug depends on timing, so the test aborts itself instead of having `@ExpectedToFail`. It fails on a result of the wrong size. With a fix, its assumptions become assertions.
