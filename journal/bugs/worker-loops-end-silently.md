# An unexpected exception ended a worker's background loop

- **Found by:** a tester, which is a model, from the code. It was not seen on a cluster.
- **Cause:** The worker's maintenance and its tail scheduler caught only `SonmarException`, and the cache's eviction no `Error`. `/health` would have stayed 200.
- **Fix:** They use `Loops.repeatUntilInterrupted`, which logs any failure and continues. The scheduler already restarts a tail's follower, and a store whose loop fails is dropped.
- **Cost:** None expected.
- **Test:** `LoopsTest`. No test injects a failure into a worker's own loops.
