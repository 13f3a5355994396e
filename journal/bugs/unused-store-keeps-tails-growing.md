# A worker kept the tails of shards that it no longer owned

- **Found by:** an independent tester, which is a model.
- **How it showed:** After its partner's return, a worker's tails grew at the ingest rate, to 132 MB in 90 s, although the rows were archived.
- **Cause:** An unused store, keyed by an earlier list of shards, went on reading the log, and only the tails of owned shards were trimmed.
- **Fix:** That store [is closed](unused-segment-stores-evict-window.md), and a worker trims the tail of every shard that a store reads. In one run the tails had 25, 36, 2 and 0 MB.
- **Cost:** None expected.
- **Test:** `SegmentStoreTest.keepsItsOwnRowsWhileItHasAnotherWorkersShards`.
