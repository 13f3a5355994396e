# An `UPDATE` from a grouped self-join overwrote a concurrent change

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** `SET n = coalesce(g.x, t.n) FROM (SELECT ... FROM t GROUP BY id) g` lost an acknowledged increment.
- **Cause:** An aggregate without an outer reference to the target's key counted as shared, also if each group had one key.
- **Fix:** [Equalities on the primary key](replayed-window-stores-duplicate-numbers.md) are followed through groups, joins, set operations and subqueries.
  All five reported statements demand more than PostgreSQL, which rereads no self-join. The rule gives their serial result.
- **Cost:** None beyond that rule's.
- **Test:** `ReevaluatedScanTest.updateRereadsItsOwnRow` and `requiresEqualityOnTheWholeKey`.
