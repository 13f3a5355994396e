# A cut hint's scope over a `UNION` depended on spelling

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** Operands with `s.region = 'EU'` and `r.region = 'EU'` were refused. `TABLE e` or `(SELECT * FROM e) t` silently read the hinted cut.
- **Cause:** The parser compared tokens. It dropped qualifiers and parentheses that matter, and could not see through a subquery.
- **Fix:** The binder compares the operands' plans. `PlanSignatures` traces each column to its table, and ignores projections and the order of joins and conditions.
- **Rejected:** Comparing only the tables and conditions of a whole operand refuses two different aggregates of one table, which the manual allows.
- **What remains:** Conditions that are equivalent only by their values, such as `id > 0` and `id >= 1`, count as different. No comparison can decide that in general.
- **Cost:** A `UNION` whose hint follows its first `SELECT` bypasses the plan cache.
- **Test:** `CutHintTest.readsCutOfHint` and `refusesHintForPartOfQuery`.
