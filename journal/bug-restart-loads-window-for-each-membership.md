# Restarted workers load the window for each group size that they see

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** Each list of shards gets a store of its own, and obsolete loads are not canceled.
- **Test:** `SegmentStoreTest.holdsAShardsRowsOnceAfterTheWorkersShardsChange`, which shows the cause, expected to fail.
