# A join did not spill in a query with `random()`

- **Found by:** a tester, which is a model.
- **How it showed:** With `random()` or `TABLESAMPLE`, a join of 200 rows with 2,000,000 built the large side and gave `53200`.
- **Cause:** `random()` hashes a row's order keys, which depended on the join's strategy. So such a query always built the right side, in memory.
- **Fix:** The join carries the order keys of both sides as columns, and is free to choose its strategy. Calls in the join's condition get their identity beforehand. Groups that are numbered for `random()` spill too. A choice from exact sizes was rejected, because it would depend on each gateway's memory limit.
- **Cost:** The build side holds its order keys. At a cut from before the upgrade, `random()` above a join has other values than the earlier version gave.
- **Test:** `RandomJoinTest` and `SpillingQueryTest.returnsAllRows`.
