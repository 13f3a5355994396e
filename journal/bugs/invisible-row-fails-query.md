# A row that a query could not see failed it

- **Found by:** an independent tester, which is a model, with no fault.
- **How it showed:** A panel kept failing with `0A000` on a `'NaN'` that had been deleted. In a transaction, `WHERE price::numeric > 20` failed on a value that the transaction had deleted or corrected.
- **Cause:** Mirrors, deferred joins and summaries evaluate expressions on rows that the query may not read, and fell back to the ordinary plan only for class 22. A value can also raise `0A000`, `54000` and class 42.
  A transaction's overlay hides old versions with a join, and filters were pushed below it.
- **Fix:** `SqlState.isDataError` is the one test of such errors. A condition that can fail stays above the overlay's joins. That replaced the second attempt of a keyed `UPDATE`, which gave up once it had output a row.
- **Cost:** In a transaction that has changed a table, a condition that can fail prunes none of its files. Comparisons still do.
- **Test:** `RemovedRowTest`.
