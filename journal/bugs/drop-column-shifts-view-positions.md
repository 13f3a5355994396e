# A view returned another column after `DROP COLUMN`

- **Found by:** a model that followed a tester's lead.
- **How it showed:** After the second column of `t` was dropped, `SELECT r FROM (SELECT * FROM t) s (p, q, r)` returned the former fourth one. `ORDER BY 3` in such a subquery and the aliases of a `WITH` query or a join shifted too.
- **Cause:** A view's text is bound without the dropped columns. It depended only on columns that it read or named, and not on those that a position counts.
- **Fix:** `ALTER TABLE` plans each dependent view before and after the change, and the view depends on the column unless the plans are equal. PostgreSQL also refuses to drop a column under a `*`.
- **What remains:** A view whose column was dropped under an earlier release stays shifted until it is replaced.
- **Cost:** The aliases of a join without `*` now block a drop that PostgreSQL allows.
- **Test:** `StoredDefinitionTest.viewDependsOnAColumnThatItCountsInAPosition`.
