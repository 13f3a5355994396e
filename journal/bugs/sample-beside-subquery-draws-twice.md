# A re-evaluated sample drew again beside a join or a subquery

- **Found by:** a tester, which is a model.
- **How it showed:** Under contention, a sample of 50% was 26% with `FROM` or `USING`, beside `NOT IN`, `OR ... IN` or a correlated subquery, and in an upsert from its own table.
  Inside `BEGIN` it was `40001`, also with a correlated `ORDER BY random() LIMIT 1`.
- **Cause:** `random()` hashes the executor's row identity. That differs between a scan and a replay, and in a correlated subquery it depends on which other rows are evaluated.
- **Fix:** `RandomCallBinder` gives each call that depends on the target an identity in the plan: the target's key, and a tag of each joined row, which stays at the cut.
  A correlated subquery gets that identity as outer references. Assigned and proposed values hash only the key, so self-joins beside them still read the new row.
  A semi join keeps its input's identities, because the recheck of a `LIMIT` adds one.
- **Rejected:** The key alone gives all pairs of one target row one value. The joined row's values do the same for equal rows. Numbering the pairs with a window would sort a whole join.
- **Cost:** One more column for each join below a call; not measured. An upsert from its own table that proposes a key twice, and computes `random()` in its select list, gives both rows one value.
  At a token from before the upgrade, `random()` above a semi join may have other values.
- **Test:** `ReevaluatedScanTest.repeatsARandomSample*`, `repeatsTheRowsOfACorrelatedLimit` and `rereadsItsOwnRowBesideARandomValue`.
