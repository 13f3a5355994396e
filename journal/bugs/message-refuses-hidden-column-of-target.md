# A message refused a `DELETE` that read its target's `_offset`

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** `INSERT INTO t ...; DELETE FROM t WHERE _offset < (SELECT ... FROM other)` without `BEGIN` failed with `0A000`.
- **Cause:** Buffered rows have hidden columns only in a preview, and a write was previewed only if a subquery read a written table.
- **Fix:** A write that may select a buffered row and reads hidden columns is previewed and deferred too. One that selects another key is not, so a batch of `WHERE id = ? AND _offset = ?` keeps one stage.
- **Cost:** Such a write is evaluated twice. Finding the selected key takes a cut round.
- **Test:** `WriteReevaluationTest.writesOfAMessageReadTheOffsetsOfItsEarlierRows`.
