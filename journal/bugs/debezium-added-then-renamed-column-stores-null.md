# A Debezium source stored NULL for a column that was added, filled and renamed (partly open)

- **Found by:** an independent tester, which is a model, with PostgreSQL and Debezium.
- **How it showed:** With `unknown_fields = 'ignore'`, `ADD new_total`, an `UPDATE` and `RENAME new_total TO total` preceded `CREATE`, or happened while the source was paused. The copy had NULL in `total`, and no `error`.
- **Cause:** A field that the catalog lacks proved the existence of columns only through the event's field count, which is too low once a column has been dropped.
- **Fix:** An event has its fields in the order of `attnum`, so an unknown field has a higher number than the field before it. `findRequiredColumnIds` requires all columns up to that bound.
- **Cost:** None measured.
- **Open:** The bound is too low if a dropped column directly precedes the added one. And after a pause, the stored catalog may predate the column, so that it is not required at all.
  Considered, not built: rejecting an event in which an ignored field disappears and a copied one appears. That also stops a correct drop and addition in one migration.
- **Test:** `DebeziumCheckTest.aColumnThatWasAddedAndRenamedBeforeTheSourceIsReported`. `aColumnThatWasAddedAfterADroppedOneAndRenamedIsReported` is expected to fail; the form with a pause has no test.
