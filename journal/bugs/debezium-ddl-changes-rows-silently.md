# A checked Debezium source kept a wrong table after ordinary DDL

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** With no `error`: old rows kept a renamed enum label; after a column's rename under `unknown_fields = 'ignore'`, each change stored NULL; a column that was added
  for an ignored field was NULL in old rows; and the rows of an `INHERITS` child stayed as the snapshot had read them.
- **Cause:** The check compared only the source's current columns that the copy has by name, and only their own definitions.
- **Fix:** `TableIdentity` also has the enum labels and composite attributes within each column's type, the publication's catalog rows, and the column of the copy that has received each source column.
  The check refuses inheritance children and foreign partitions. A check every minute is too late for a renamed column, because each event meanwhile destroys a value. So `ColumnHistory` stores the fields of
  the latest events with the offsets: an event that lacks one is rejected, and a column for a field that was ignored needs a reload. An event with an earlier position is exempt, since Debezium repeats events from before an `ADD COLUMN`.
- **Rejected:** A reload for each copied column that the source table lacks. A rename or drop in both tables, one after the other, leaves a right copy. Pausing the source until then can block for good:
  its backlog may still have the former name.
- **Cost:** The progress has format version 4, and grows by the field names and by about 5 bytes for each enum label. A rename of an unused label, or a new owner of the publication, needs a reload too.
  A label that is added, used and renamed between two checks is not seen.
- **Test:** `UpstreamCheckTest.ddlOutsideTheTableIsDetected`, `aColumnThatHasMissedValuesIsDetectedOnceItIsCopied` and `aRenamedSourceColumnIsReportedUntilItsCopyIsRenamed`;
  `DebeziumFidelityTest.aRenamedFieldIsNotIgnored` and `aColumnForAFieldThatWasIgnoredNeedsAReload`; `ProgressRegisterTest.aProgressOfFormatVersion3IsRead`.
