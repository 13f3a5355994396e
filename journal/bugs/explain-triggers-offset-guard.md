# A plain `EXPLAIN` of `_offset` failed its block, with an error about removed rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** A block wrote to a table and explained a query of its `_offset`. Beside a writer, it failed with `40001`, "cannot remove or replace rows or a column".
- **Cause:** The guard of buffered offsets counted every plan as a read, and shared its error with the guard of DDL.
- **Fix:** Only a plan that runs counts, and the error names the read.
- **Cost:** None.
- **Tests:** `blockThatOnlyExplainsAReadOfOffsetsCommitsBesideAWrite` and `blockThatReadsTheOffsetOfItsOwnRowFailsBesideAWrite` of `ConcurrentMessageTest`.
