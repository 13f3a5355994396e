# The saved offset of an uncommitted row named another writer's row

- **Found by:** an independent tester, which is a model, by reading; the test below reproduced it.
- **How it showed:** A block inserted a row and saved `max(_offset)`. A concurrent row committed first and got that offset, so a reader that continues after it would skip that row.
- **Cause:** Offsets are assigned at the commit, and a transaction's own scan estimates them.
- **Fix:** A transaction that reads `_offset` of a table that it has changed needs that table unchanged since the read. Without other writers an estimate can still be too low, after deleted rows, but it names no other row.
- **Rejected:** NULL for uncommitted rows, which would silently change the statements that order by `_offset`.
- **Cost:** Such a transaction fails with `40001` beside writers of the table.
- **Test:** `ConcurrentMessageTest.blockThatReadsTheOffsetOfItsOwnRowFailsBesideAWrite`.
