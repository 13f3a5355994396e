# `CASE` did not guard a subquery in an outer join's condition

- **Found by:** a tester, which is a model.
- **How it showed:** `LEFT JOIN ... ON CASE WHEN a > 5 THEN b = (SELECT ...) ELSE a = b END` failed with `21000` if the subquery had several rows, although no row had such an `a`.
- **Cause:** Each subquery was joined to one side of the join without a guard.
- **Fix:** `OuterJoinCondition` passes it the conditions of the enclosing `CASE` and `COALESCE` that read only that side. An uncorrelated subquery goes to the side that has more of them.
- **Cost:** As in an inner join, a guarded subquery is not flattened to a join; not measured.
- **Later:** A condition guarded nothing if it read the other side, had a subquery, or could fail. If such a condition guards a subquery that can fail, the join is now lateral (`LateralOuterJoin`), which is exact.
  That holds the preserved side's distinct values on the gateway, so a large join of this form can fail with `53200` where it worked before. Its speed was not measured.
- **Tests:** The last statements of `subqueries.sql`.
