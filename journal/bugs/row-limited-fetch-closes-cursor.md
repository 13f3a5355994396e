# A `FETCH` with a row limit left its cursor at a wrong row

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** After `FETCH 50000` of which the client read one row, the cursor stood at row 8,193, and an unrelated error closed it.
- **Cause:** A suspended `FETCH` counted as an interrupted one, and had moved only over the batches that it had read.
- **Fix:** A `FETCH` is no longer in flight at a Sync, and the next one first skips its remaining rows.
- **Cost:** None.
- **Test:** `CompleteResultTest.fetchWhoseClientReadsOnlySomeRowsMovesItsCursorByAllOfThem`.
