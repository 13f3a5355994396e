# `CASE` did not guard a subquery in an outer join's condition

- **Found by:** a tester, which is a model.
- **How it showed:** `LEFT JOIN ... ON CASE WHEN a > 5 THEN b = (SELECT ...) ELSE a = b END` failed with `21000` if the subquery had several rows, although no row had such an `a`.
- **Cause:** Each subquery was joined to one side of the join without a guard.
- **Fix:** `OuterJoinCondition` passes it the conditions of the enclosing `CASE` and `COALESCE` that read only that side. An uncorrelated subquery goes to the side that has more of them.
- **Cost:** As in an inner join, a guarded subquery is not flattened to a join; not measured.
- **Open:** A condition guards nothing if it reads the other side, has a subquery, or can fail. The last would run on rows without a match, and so raise new errors.
  A lateral join would be exact for `LEFT JOIN`, but holds the left side's distinct values on the gateway, so large joins that work today could fail. It was not built.
- **Tests:** The last statements of `subqueries.sql`; `OpenSubqueryBugTest` for the open case.
