# The second execution of a count with a text filter ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** A keyed table had 3,000,000 archived texts of 300 bytes.
- **Cause:** Admission assumed 1.2 bytes a value. Loads, sets of changes, segments and their merges were bounded in rows.
- **Fix:** Admission takes the size of variable-length values from a file's footer. Every limit on rows counts a weight, which is the number of narrow rows with as many bytes (`ExcessBytes`, `SegmentWriter.computeWeight`). Changes with more than 1/16 of the heap in large values, including the versions that they remove, are discarded unread, and their views start over. Sampling for narrow columns skips the large ones.
- **Rejected:** Refusing views of text columns: most of them fit.
- **Cost:** Writing a segment decodes a text column once more, unless its dictionary has only entries up to 16 bytes. Planning a load reads one footer. Segments of values above about 30 bytes have fewer rows. Not measured.
- **Test:** `LargeValuesTest.viewOverMoreBytesThanTheSegmentBudgetIsRefused` and `viewFollowsLargeChangesOrStartsOver`.
