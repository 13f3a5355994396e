# The tasks of a Kafka source deadlocked on a table with a version column

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 16 tasks and a backlog, the source loaded 99,000 of 2M records and then none until `ingest.memory-timeout`. A `COPY` into another table hung too.
- **Cause:** `WriteMemoryPool` lets one request leave the full pool, and relies on that request to finish. A batch's reservation could take that role, and then wait for its own commit or the previous one, which had a second reservation and waited for the pool.
- **Fix:** A batch's commit reserves within the batch's reservation. A batch that does not fit in the pool first waits for the previous commit.
- **Cost:** While the pool is full, a task does not decode during its commit.
- **Test:** `WriteMemoryPoolTest.anInputLeavesThePoolOnlyAfterItsPredecessorHasFinished`.
