# An upsert whose key came from its own table stored nothing

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** About half of 100 concurrent `INSERT INTO t VALUES ((SELECT max(id) + 1 FROM t), 1) ON CONFLICT (id) DO UPDATE ...` answered `INSERT 0 0`.
- **Cause:** After a conflict the aggregate read the changed row, so the source proposed another key, which was filtered out.
- **Fix:** [An aggregate over several keys stays at the cut](replayed-window-stores-duplicate-numbers.md). If no scan reads the changed row, the source does not run again.
- **Cost:** None beyond that rule's.
- **Test:** `ReevaluatedScanTest.upsertReadsSharedResultsAtItsCut` and `repeatsTheRowsOfAnUnspecifiedLimit`.
