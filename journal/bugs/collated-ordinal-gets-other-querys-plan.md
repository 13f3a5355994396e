# `ORDER BY 2 COLLATE "C"` got the cached plan of `ORDER BY 1 COLLATE "C"`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A query was sorted by another statement's column, and a `DELETE` with such a subquery removed the wrong row.
- **Cause:** The parser made only a bare position a part of the plan's key, while the binder also read one under `COLLATE`.
- **Fix:** The parser pins both, also in `GROUP BY` and `DISTINCT ON`. The binder's only read of a literal's value now fails unless that value is in the key.
- **Cost:** None.
- **Test:** `PlannerTest.plansAgainWhenLiteralChangesShape`. `cachedPlanEqualsNewPlanAfterOneLiteralChanges` changes each integer of about 480 statements, and found no other case.
