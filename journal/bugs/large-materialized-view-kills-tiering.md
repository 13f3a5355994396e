# A materialized view with many groups ended the tiering node, at every start

- **Found by:** an independent tester, which is a model.
- **How it showed:** A view by 500,000 customers over 2M archived rows ended a tiering node of 742 MiB with `OutOfMemoryError`, and again after each restart.
- **Cause:** A file's aggregation, the table of cells, its states, each coarser grain and the writer could each take a quarter of the heap, for each table at once.
  A merge opened a row group of every overlapping file.
- **Fix:** All tables of cells share 1/32 of the heap, which the tiering role withholds four times, for a flush's copies. An aggregation takes a third of its
  thread's buffer, and is flushed there; before, it failed with `53200`, and its backfill never ended. A merge skips the files for which it has no room until its
  next pass. Fetched files, and merges outside the writers' threads, are reserved in an account.
  `CrashGuard` keeps a file while a step or a round with summaries runs. After two exits in a row, the table's steps stop for a day or until its views or the
  heap change, and its next round computes no cells. It cannot tell such an exit from `kill -9`, which is why one does not count.
- **Cost:** A tiering node below 6 GiB writes more and smaller files of cells.
- **Test:** `HeapSearchTest.backfillsViewsWithManyGroupsAndManyMeasuresTogether`; in `SummaryMaintainerTest`, `stepThatHasEndedTheProcessTwiceIsSuspendedUntilTheViewsChange` and `mergeWithRoomForOneOpenFileKeepsAllStates`.
