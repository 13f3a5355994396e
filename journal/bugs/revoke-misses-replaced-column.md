# `REVOKE` and `DROP POLICY` missed a column, schema or table that had been replaced

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a migration had replaced a column, `REVOKE SELECT (email)` succeeded, and the user still read `email` at a saved cut. No catalog showed that grant.
  The same held for `REVOKE USAGE` on a schema that was created again, and for `DROP POLICY` on a rebuilt table.
- **Cause:** Grants and policies are stored by ID and outlast their objects, but statements name them. Only a `REVOKE` on a table [also looked for dropped ones](dropped-table-grant-irrevocable.md).
- **Fix:** Every withdrawal by name covers the dropped objects that a readable cut has under that name. `DroppedTables` finds columns in the tables' history, and schemas in the retained and saved catalogs,
  so this reaches the grants that earlier releases left. `sonmar.grants` lists the grants on dropped columns. `DROP POLICY` and `ALTER POLICY` remove the dropped table's permissive policy of that name.
  A restrictive one stays, since the new table's owner could otherwise widen the access to another role's dropped table.
  Requiring the privilege on the replacement at each read was rejected: dropping the replacement would have undone the `REVOKE`.
- **Cost:** After any `ALTER POLICY` on a rebuilt table, that policy admits no row of the dropped one at older cuts. These statements read the catalog's history if a dropped object has a grant. No catalog lists the `USAGE` of a dropped schema.
- **Test:** `WithdrawnAccessTest.withdrawsAccessToAReplacedObject`.
