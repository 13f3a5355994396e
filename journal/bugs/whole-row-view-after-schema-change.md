# A whole row of a view omitted an added column

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** `to_json(base)` in a view lacked a column that `CREATE OR REPLACE VIEW base` had added. A column under a table's whole row could not be dropped.
- **Cause:** Only a table got hidden fields for its added columns. A whole row counted as a use of each column.
- **Fix:** A view gets the same fields. A view's dependencies come from a plan in which whole rows have no column, as in PostgreSQL.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.wholeRowOfAViewHasItsAddedColumn` and `wholeRowOfATableBlocksNoChangeOfAColumn`.
