# Unused segment stores evict the live window after a worker's return

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** A store is keyed by its list of shards, so each membership leaves one that grows for 12 minutes.
- **Test:** `SegmentStoreTest.holdsAShardsRowsOnceAfterTheWorkersShardsChange`, which shows the cause, expected to fail.
