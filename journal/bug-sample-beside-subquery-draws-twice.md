# A re-evaluated sample draws again beside some subqueries

- **Found by:** a tester, which is a model.
- **How it showed:** Under contention, a sample of 50% was 26% beside `NOT IN`, `OR ... IN` or a correlated scalar subquery, and in an upsert from its own table.
- **Cause:** `TargetScan.bindRandomCalls` does not cover these plans, so `random()` hashes a row identity that differs in a replay.
- **Open:** No fix was attempted. PostgreSQL also draws again for the `UPDATE` forms, but not for the upsert.
- **Test:** `ReevaluatedScanTest.repeatsARandomSampleBesideNotIn` and `repeatsARandomSampleOfAnUpsert`, which are expected to fail.
