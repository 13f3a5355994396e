# A schema-qualified column read another relation of that name

- **Found by:** an independent tester, which is a model.
- **How it showed:** `WITH orders AS (...) DELETE FROM mart.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = mart.orders.id)` deleted every row. A view or policy needed no `WITH`.
- **Cause:** A qualifier was one string, and a `FROM` item without a recorded schema accepted any that ended in its name.
- **Fix:** A qualifier is a schema and a name. With a schema it is resolved like a name in `FROM`, and matches only an item without an alias that is that relation. Stored texts record it in their sources.
  In a text of an earlier release, an unrecorded qualifier is that of the unqualified table. `pg_get_viewdef` rewrites such qualifiers.
- **Cost:** `schema.alias.column` and `wrong_schema.table.column` now fail with `42P01`, as in PostgreSQL, also in a stored view.
- **Test:** `AccessControlTest.resolvesANameAsASchemaAndAName`, `SchemaEditorTest.bindsTheSchemaQualifiedColumnsOfAnEarlierRelease`.
