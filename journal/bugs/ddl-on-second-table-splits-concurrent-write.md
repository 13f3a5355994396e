# A reload that altered another table split a concurrent transaction

- **Found by:** an independent tester, which is a model.
- **How it showed:** A block truncated and loaded one table, and changed a default of another. A concurrent transaction kept its row in the first, as if it followed the block, and had the former default in the second.
- **Cause:** Only the truncated tables were checked for definitions that later writes could not have used.
- **Fix:** Every table with such a change must be unchanged since the boundary, or the block fails with `40001`.
- **Cost:** A reload beside a writer compares each table's definitions.
- **Test:** `ConcurrentMessageTest.reloadKeepsNoRowOfAWriterThatUsedAnotherTablesFormerDefault`.
