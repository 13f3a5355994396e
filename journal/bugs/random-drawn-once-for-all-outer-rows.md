# `random()` beside a subquery had one value for all outer rows

- **Found by:** the model that fixed [re-evaluated samples](sample-beside-subquery-draws-twice.md), with that fix's tests.
- **How it showed:** `WHERE random() * 2 > ANY (SELECT 1)` selected all rows or none. So did a correlated subquery that calls `random()` in a recursive step,
  or that does not use its only outer reference, as in `(SELECT random() FROM (SELECT t.n) u)`.
- **Cause:** The binder took an operand without columns for a constant, and moved it into the subquery. The step was not counted as a part of the correlated recursion.
  Column pruning removed the outer reference below the call.
- **Fix:** A volatile operand is projected for each outer row. The step's calls hash the outer row. Pruning keeps the outer references below a volatile operator.
- **Cost:** Such queries return other rows at a token from before the upgrade.
- **Test:** `LateralRandomTest.drawsForEachOuterRow`.
