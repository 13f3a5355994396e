# Stored definitions read the reader's session

- **Found by:** reading the code while fixing [the time zone of materialized views](materialized-view-uses-reader-time-zone.md).
- **How it showed:** A `regclass` literal in a default denoted the relation of the writer's search path, as one in a view or policy of 0.4.0 did for the reader. A materialized view of 0.4.0 with `current_user` or `current_setting` had the reader's values.
- **Cause:** A default stored only its text and zone, and 0.4.0 stored neither the author's search path nor its session values.
- **Fix:** No stored text uses the reader's search path. A default has `sources`, as a view does, and so follows a rename and needs `CASCADE`. A literal without a source denotes the only
  relation of its name in the permanent schemas, and fails with `42P09` if there are several. A read of a materialized view whose own text has a session value fails with `0A000`; its definition stays readable, and its table's DDL works.
- **Rejected:** Preferring the definition's own schema, which is a guess that can be silently wrong. Giving such a materialized view its owner's values, as PostgreSQL does: if it filters by `current_user`, every reader would get the owner's rows.
- **Cost:** Such a definition must be created again. A new relation of the same name, in any schema, makes a literal of 0.4.0 ambiguous. An unqualified index name in a stored literal is looked up in `public` only.
- **Test:** `MaterializedViewTest.resolvesTheRegclassLiteralOfADefaultInItsCreatorsSearchPath`, `SchemaEditorTest.regclassLiteralOfAnEarlierReleaseIgnoresTheSearchPath` and `materializedViewOfAnEarlierReleaseDependsOnNoSession`.
