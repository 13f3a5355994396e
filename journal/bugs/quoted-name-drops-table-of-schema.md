# The identifier "sales.orders" denoted a table of schema sales

- **Found by:** an independent tester, which is a model.
- **How it showed:** `DROP TABLE IF EXISTS "sales.orders"` dropped `sales.orders`. Another session's temporary table could be dropped in the same way.
- **Cause:** The catalog stores a name as `SCHEMA.NAME`, and the search path did not check that a stored name was in the schema that it searched. The checks of views relied on that.
- **Fix:** The search path checks it, and the checks bind a view by its ID. `CALL sonmar.*` resolves its argument through the search path too, and an HTTP upload refuses a temporary table. The names of hidden tables, which the next DDL would drop, are refused with `42939`.
- **Cost:** None known.
- **Test:** `AccessControlTest.resolvesANameAsASchemaAndAName` and `endsASessionThatHasLostItsTemporaryTables`.
