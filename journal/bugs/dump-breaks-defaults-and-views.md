# PostgreSQL could not restore some dumped defaults and views

- **Found by:** an independent tester, which is a model.
- **How it showed:** `DEFAULT now() AT TIME ZONE 'utc'` was a syntax error, and a `timestamptz` default got another instant. Views failed that grouped by a primary key, named the database, or had a `regclass` literal.
- **Cause:** A default was dumped as written, `pg_depend` lacked the key, and a `regclass` literal was resolved in each reader's search path.
- **Fix:** Defaults go through the rewriter of views, and get parentheses where a column's definition needs them. The binder records the keys that a `GROUP BY` relies on, and a `regclass` literal as a source. The rewriter removes the database's name.
- **Cost:** As in PostgreSQL, a new view or policy with a `regclass` literal depends on that relation. Earlier ones [need a unique name](stored-definition-reads-session-values.md).
- **Test:** `ClientCompatibilityTest.postgresRestoresTheMeaningOfDumpedDefinitions`.
