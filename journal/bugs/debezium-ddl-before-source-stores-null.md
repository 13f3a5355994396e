# A checked Debezium source stored NULL after DDL between the snapshot and its creation

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** A column was added with a default, or renamed under `unknown_fields = 'ignore'`, before `CREATE KAFKA SOURCE`. The snapshot's rows had NULL in it, with no `error`.
- **Cause:** The check compared catalogs with each other, and `ColumnHistory` events with each other. Nothing compared an event with the catalog, whose first state is later than the topic's first events.
- **Fix:** `TableIdentity.findRequiredColumnIds` names the columns that an event must fill: those with a missing value, and those that existed at its time. PostgreSQL numbers columns in the order of their creation,
  so an event proves that for every number up to its field count and up to that of any of its fields. A first event with a field that the catalog lacks must fill all columns.
- **Rejected:** Requiring all columns of every event. NULL is right for a column that was added without a default, and a lagging source has such events.
- **Cost:** One comparison for each set of fields in a batch; not measured. The event is rejected even if later ones replace its row. A first event from before both a drop and an addition is taken for a rename; `checked = false` applies it.
- **Open:** A rewrite (`ALTER ... TYPE`, a volatile default) or a renamed enum label before `CREATE` leaves no trace in the fields or in the current catalog. Only a comparison of values would find it.
- **Test:** `DebeziumCheckTest.anEventFromBeforeDdlIsRejectedIfItWouldStoreAWrongNull`; `aRewriteBetweenTheSnapshotAndTheSourceIsReported` is expected to fail.
