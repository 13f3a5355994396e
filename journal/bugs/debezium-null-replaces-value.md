# Debezium's NULL silently replaced a value

- **Found by:** a review of the project's records by a model.
- **How it showed:** An update without `REPLICA IDENTITY FULL` has NULL for an unchanged large array or bit string. In the default decimal mode, a NaN is NULL.
- **Cause:** The source trusted the manual's settings, although the event shows both: its schema names the decimal mode, and such an update has no `before`.
- **Fix:** `AmbiguousNulls` rejects a NULL that can stand for a value, with the setting that avoids it. It also rejects a nullable column's default if the converter replaces NULLs.
  That setting shows in `source.snapshot`, which Debezium leaves NULL outside a snapshot, and whose default is `"false"`.
- **What remains:** A snapshot's event has a value in `source.snapshot`, so it is the same for a replaced NULL and a true default. A change of the primary key is a create event, which has no `before` with any replica identity. Events without schemas show neither type nor default.
- **Cost:** Without those settings, true NULLs and true defaults in such columns are rejected too.
- **Test:** `DebeziumEventsTest.noNullOverwritesAnUnchangedLargeValue`, `eventsWithSchemasReproduceTheSourceTable` and `aDefaultThatMayStandForNullIsRejected`. `aSnapshotStoresNoDefaultInPlaceOfNull` is expected to fail.
