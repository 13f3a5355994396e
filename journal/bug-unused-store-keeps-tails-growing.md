# A worker keeps the tails of shards that it no longer owns

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** An unused store, keyed by an earlier list of shards, goes on reading the log.
- **Test:** `SegmentStoreTest.holdsAShardsRowsOnceAfterTheWorkersShardsChange`, which shows the cause, expected to fail.
