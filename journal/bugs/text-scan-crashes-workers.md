# One scan of 56 MB of Parquet ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** Each of 24 row groups had a page of 123 MB of text, and about ten were decompressed at once.
- **Cause:** Scan threads were limited for pages of a few MiB, and the column cache converted a chunk of any size.
- **Fix:** A reader reserves a large row group's stored and decompressed bytes, which the footer states, before it fetches them (`ReadBudget`, an eighth of the heap). A larger row group is read alone, so the files of earlier versions stay readable; above 60% of the heap it fails with SQLSTATE 53200. Blocks are divided into batches of about 4 MiB, and chunks above 1/256 of the heap are not converted.
- **Rejected:** Reserving from the query's budget, whose limit is below the pages that exist, and which restarts a query instead of waiting.
- **Cost:** Scans of large values have less parallelism on a small heap, and a lookup in a large chunk decompresses it each time. Chunks up to 1 MiB reserve nothing. Not measured.
- **Test:** `LargeValuesTest.concurrentScansOfLargePagesWaitForMemory`.
