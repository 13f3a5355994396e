# A tail of rows of 20 KB ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** 100,000 rows of 20 KB with tiering paused exhausted heaps of 1.2 GB, again after each restart.
- **Cause:** The open chunk of each table and shard stayed on the heap until it had 8,192 rows, whatever their size, and nothing bounded their sum.
- **Fix:** A chunk ends at 4 MiB of decoded values. All open chunks share 1/24 of the heap (`TailHeapBudget`), beyond which the largest are sealed. One reply is decoded at a time for each 256 MiB of heap. Row numbers skip the rest of a short chunk, so the key index and the distances between versions keep their arithmetic.
- **Rejected:** Sealing only the tail that is growing: idle tails would keep the whole budget, and busy ones would seal each entry.
- **Cost:** One size computation for each column of an entry. `TailView.estimateRowCount` counts a short chunk as full, so the planner overestimates such tails. Not measured.
- **Test:** `LargeValuesTest.tailIsReadInChunksOfBoundedSize`, `TailHeapBudgetTest`.
