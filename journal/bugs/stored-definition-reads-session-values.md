# Two kinds of stored definition still read the reader's session (open)

- **Found by:** reading the code while fixing [the time zone of materialized views](materialized-view-uses-reader-time-zone.md).
- **How it showed:** A `regclass` literal in a default denotes the relation of the writer's search path, as one in a view or policy of 0.4.0 does for the reader. A materialized view of 0.4.0 with `current_user` or `current_setting` has the reader's values.
- **Cause:** A default stores only its text and zone, and 0.4.0 stored neither the creator's search path nor its session values.
- **Fix:** None was built. What 0.4.0 did not store cannot be recovered, and a refusal would stop definitions that work today. New defaults need relation IDs in the catalog's format.
- **Cost:** None.
- **Test:** `MaterializedViewTest.resolvesTheRegclassLiteralOfADefaultInItsCreatorsSearchPath` and `SchemaEditorTest.materializedViewOfAnEarlierReleaseDependsOnNoSession` are expected to fail.
