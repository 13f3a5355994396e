# At an older cut, a view hid rows by the role memberships of that cut

- **Found by:** an independent tester, which is a model.
- **How it showed:** A view admitted rows by `pg_auth_members`. After `REVOKE hr FROM ann`, she still read the rows of `hr` through it at a saved cut, or at an earlier time.
- **Cause:** For a user who has chosen the cut and cannot read a view's tables, only `now()` was moved to the present. [Policies](policy-reads-old-role-memberships.md) also read the latest catalogs.
- **Fix:** Such a view reads its system tables and the catalog's functions at a fresh cut too.
- **Open:** A view that looks its user up in an ordinary table reads that table at the cut. Nothing tells a table of members from a table of data, and a plan reads one cut.
  Refusing such views at a chosen cut would break the console and other dashboards that run all panels at one cut. Evaluating subqueries first, as a policy does, would leave joins open. Neither was built.
- **Not a bug:** In an open `REPEATABLE READ` transaction, such a view admits the user until the transaction ends, while one with `pg_has_role` does not. PostgreSQL gives the same rows (`readsMembershipsInATransactionAsPostgresDoes`).
- **Cost:** That user's rerun of a view of a table and a catalog can return other rows.
- **Test:** `WithdrawnAccessTest.hidesTheRowsOfAViewByTheLatestRoles`. `hidesTheRowsOfAViewByTheLatestRowsOfAMappingTable` is expected to fail.
