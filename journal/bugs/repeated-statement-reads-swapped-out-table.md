# A statement's second evaluation read a swapped-out table

- **Found by:** a model, by reading, as a gap of [an earlier fix](batch-write-reads-swapped-out-table.md); the test below reproduced it.
- **How it showed:** A `DELETE ... NOT IN (SELECT ... FROM source)` of an append-only table ran again after a conflict. `source` had been swapped out and emptied meanwhile, so it deleted every row.
- **Cause:** The second evaluation has the first plan and a later cut, and only the first had its names checked.
- **Fix:** It fails with `40001` if a table or column that it reads has another name at its cut. `CREATE TABLE AS`, the other suspected form, passes the test of the earlier fix.
- **Cost:** None.
- **Test:** `ConcurrentMessageTest.repeatedStatementDoesNotReadASwappedOutTable`.
