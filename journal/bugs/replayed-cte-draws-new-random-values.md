# A re-evaluation drew new random values

- **Found by:** a tester, which is a model.
- **How it showed:** Two references to a CTE with `gen_random_uuid()` disagreed, and stored dangling references. Under contention, `WHERE random() < 0.5` changed a quarter of the rows.
- **Cause:** `random()` hashes the row's identity, which differs between a scan and a replay.
- **Fix:** If anything but the assigned values is volatile, the table's other scans stay at the cut. Calls that run once per target row hash its primary key instead of its identity.
- **Later:** [Joins and subqueries](sample-beside-subquery-draws-twice.md) needed more than the key.
- **Cost:** A half-written `UPDATE` or `DELETE` that is retried across the upgrade draws other values for its remaining rows.
- **Test:** `ReevaluatedScanTest.repeatsTheRandomValuesOfACommonTableExpression` and `repeatsARandomSample`.
