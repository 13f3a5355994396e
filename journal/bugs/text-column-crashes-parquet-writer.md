# About 200 MB in one text column ended the tiering node

- **Found by:** a tester, which is a model.
- **How it showed:** A round of 300,000 rows of 1 KB, or a compaction of such files, gave `OutOfMemoryError` on a heap of 742 MB, again after each restart.
- **Cause:** The writer assumed that a flush holds its buffer twice. It held a byte-string column six times, because row groups were bounded only in rows.
- **Fix:** A row group has at most 16 MiB of variable-length values and 64 MiB in all. The buffer also counts the copies of its largest column, and the overhead of each batch. Compaction reads batches of about 4 MiB, also from older files. Several pages in a chunk were rejected, because readers expect one, and a row group is their unit of work.
- **Cost:** A table whose bytes are mostly in one text column gets files of a third of the former size.
- **Test:** `LargeRowArchiveTest.dividesOneBatchAmongBoundedRowGroupsAndFiles`.
