# `random() IN (SELECT ...)` drew a value for each subquery row

- **Found by:** a tester, which is a model.
- **How it showed:** A random digit was `IN` a subquery of all ten digits for only 65% of the rows.
- **Cause:** The operand was part of the join condition, which runs for each pair of rows.
- **Fix:** The binder projects a volatile operand below the join.
- **Cost:** Such a query returns other rows at a token from before the upgrade.
- **Test:** `RandomValueTest.evaluatesTheOperandOfInOncePerRow`.
