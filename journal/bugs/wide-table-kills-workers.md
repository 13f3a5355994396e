# 400,000 sparse rows in a table of 800 columns ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** 30 MB of JSON and one `count(*)` exhausted heaps of 1 GB.
- **Cause:** A NULL takes 9 bytes in an open chunk, so 16 shards of 8,192 rows took 944 MB.
- **Fix:** [The limits on chunks](large-rows-in-tail-crash-workers.md). A sealed chunk's column summaries moved off the heap, since chunks of 650 rows would otherwise keep 50 bytes of heap a row. A scan divides a block of an archived wide table into batches of about 4 MiB.
- **Rejected:** A sparse representation of NULL, which would not help a dense table.
- **Cost:** Pruning a tail by a column other than the time reads off-heap memory. Not measured.
- **Test:** `TailHeapBudgetTest.chunksOfAWideTableAreBoundedByBytes`.
