# A stored `regclass` literal of an index denoted that of `public`

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `search_path = sales`, `'orders_pkey'::regclass` in a new view or default meant `public.orders_pkey`, or failed at each use.
- **Cause:** Only tables and views are sources of a stored text, and a literal without one ignores the search path.
- **Fix:** Such a definition is refused with `0A000`, unless the literal has its schema or the search path begins with `public`.
- **Cost:** PostgreSQL accepts it.
- **Test:** `SchemaEditorTest.storedRegclassLiteralOfAnIndexNeedsItsSchemaOutsidePublic`.
