# Unused segment stores evicted the live window after a worker's return

- **Found by:** an independent tester, which is a model.
- **How it showed:** From 90 s after a worker's return, more and more panels with new literals timed out.
- **Cause:** A store was keyed by its list of shards, so each membership left one that read the log for 12 minutes. Its changes grew to 12% of the budget, and displaced live partitions.
- **Fix:** A table's stores have disjoint shards, and a request adds the deltas of several. A substitute keeps its own store and loads only the lost worker's shards. A change of the
  owned shards closes each store that has others. Without such a change, a substitute's store ends after 70 s without a request. The changes of all tables share 40% of the budget,
  which nine busy tables could otherwise fill.
- **Rejected:** One store for each shard. Files mix the shards, so each would download the window, and a refresh would open up to 16 times the segments.
- **Cost:** A worker that loses some shards of a store loads the others again, as before. A worker that fails twice within 12 minutes is now loaded twice by its substitute.
  While two workers disagree about the owners, a request is divided again for up to 8 s, and the gateway then scans.
- **Test:** `SegmentStoreTest`: `holdsAShardsRowsOnceAfterTheWorkersShardsChange` and `answersExactlyForAnyDivisionOfTheShards`; `SegmentBudgetTest`.
