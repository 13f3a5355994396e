# Restarted workers loaded the window for each group size that they saw

- **Found by:** an independent tester, which is a model.
- **How it showed:** After eight workers were started 1 s apart, with an object store of 12 MB/s, panels failed for 132 s, and 1,707 MB were downloaded.
- **Cause:** Each list of shards got a store of its own, and nothing canceled the obsolete loads, behind which the final ones queued.
- **Fix:** A change of the owned shards [closes the stores that have others](unused-segment-stores-evict-window.md), and so cancels their loads. For 3 s afterwards, a request
  for other shards creates no store. One run of the same script then took 64 s and 842 MB; the tester's control had 71 s and 834 MB.
- **Cost:** A worker still downloads the rows of all shards, because files mix them.
- **Test:** `SegmentStoreTest.keepsItsOwnRowsWhileItHasAnotherWorkersShards`.
