# One large `UPDATE` of a table with a panel ended every worker, also after each restart

- **Found by:** an independent tester, which is a model.
- **How it showed:** Workers of 450 MB exited with `OutOfMemoryError` after an `UPDATE` of 12M keys, an `INSERT` of 60M rows, a pause of the worker, or a rerun of the panel at an old cut. A restored view read the same changes again.
- **Cause:** A window of the log was read at once, with every row's number, key and previous version on the heap and in no account. Three later steps had the same mistake: a fold listed all new rows, the rewrite of a
  partition indexed all its removals (a table without a time column is one partition), and on a small heap even final segments were below the size that goes off heap.
- **Fix:** `ChangeReader.Cursor` returns a window in batches of chunks, of at most 1/32 of the heap. A batch above 1/16 of that reserves its size in the account `CHANGE_BATCHES`, until its lookups have ended.
  A window whose segments exceed the limit of all changes, or that finds no room for 30 s, is discarded, and its views start over. Folds and rewrites take 8 segments' rows at a time, and mark canceled rows in a bitmap.
- **Cost:** The shards of a window of several batches are searched in turn. A rewrite with more removals than one batch reads the partition's identities once for each. Steady refreshes read one unreserved batch.
- **Test:** `LargeWindowTest`.
