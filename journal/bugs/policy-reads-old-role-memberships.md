# A policy read the role memberships of an older cut

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `REVOKE hr FROM ann`, a policy on `pg_auth_members` still admitted the rows of `hr` at a saved cut or in `REPEATABLE READ`. A widened column of a subquery failed such a query with `22001`.
- **Cause:** Only the table scans of a subquery were moved to a fresh cut. System tables, the maps behind functions such as `obj_description`, and column types were those of the statement's cut.
- **Fix:** A policy evaluates all of them in one context at a fresh cut, and is bound to the latest tables.
- **Cost:** None known.
- **Test:** `AccessControlTest.evaluatesAPolicyWithTheLatestCatalogsAndTypes`.
