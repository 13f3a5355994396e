# PostgreSQL refused a dump with two kinds of literal

- **Found by:** an independent tester, which is a model.
- **How it showed:** A view with `'orders_pkey'::regclass` came before its key in the dump, which gave `42P01`. A default of `'-PT3600S'` gave `22007`.
- **Cause:** `pg_depend` gave a view its keys only for `GROUP BY`. The interval parser accepts a leading sign for the uploads of Polars, and SQL shares it.
- **Fix:** The view depends on the key. The sign stays: it has one meaning, and the manual now lists it as a difference, like any other syntax that PostgreSQL lacks.
- **Cost:** None.
- **Test:** `SchemaEditorTest.storedRegclassLiteralOfAnIndexDependsOnItsTable`.
