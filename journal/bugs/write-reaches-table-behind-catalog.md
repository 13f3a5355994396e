# A write changed a user's table that a table of `pg_catalog` hid

- **Found by:** an independent tester, which is a model.
- **How it showed:** With a table `public.pg_tables`, `SELECT * FROM pg_tables` read the catalog, but `INSERT`, `DELETE`, `TRUNCATE`, `ALTER` and `DROP` changed the user's table.
- **Cause:** Only the binder of a query's sources knew the position of `pg_catalog` in the path. `SearchPath.resolveName`, which all other statements use, skipped that schema.
- **Fix:** `resolveName` applies the order itself. DDL on a catalog fails with `42501`, as on a catalog table of PostgreSQL, and a write with `0A000`.
- **Cost:** A statement that wrote such a table must qualify its name.
- **Test:** `SchemaChangeTest.writeDoesNotReachATableThatACatalogHides`, and `temporary-statements.sql`, which is compared with PostgreSQL.
