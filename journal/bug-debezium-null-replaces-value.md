# Debezium's NULL silently replaced a value

- **Found by:** a review of the project's records by a model.
- **How it showed:** An update without `REPLICA IDENTITY FULL` has NULL for an unchanged large array or bit string. In the default decimal mode, a NaN is NULL.
- **Cause:** The source trusted the manual's settings, although the event shows both: its schema names the decimal mode, and such an update has no `before`.
- **Fix:** `AmbiguousNulls` rejects a NULL that can stand for a value, with the setting that avoids it.
- **What remains:** `replace.null.with.default` turns a NULL into the default, and the schema has that default with either setting, so the row's fields equal a true default's. A change of the primary key is a create event, which has no `before` with any replica identity. Events without schemas show no type.
- **Cost:** Without those settings, true NULLs in such columns are rejected too.
- **Test:** `DebeziumEventsTest.noNullOverwritesAnUnchangedLargeValue` and `eventsWithSchemasReproduceTheSourceTable`.
