# A Debezium source copies a dropped column's values into its replacement (open)

- **Found by:** an independent tester, which is a model, with PostgreSQL and Debezium.
- **How it showed:** Between the snapshot and `CREATE`, a column was dropped, and a new or renamed one took its name. The copy had the dropped column's values, and no `error`. Likewise, `VACUUM FULL` after `ADD ... DEFAULT` hides the default from the check.
- **Cause:** An event identifies its columns only by name, and the first catalog that the source sees is later than the event.
- **Fix:** None. Two rules were considered, and neither was built. A gap in `attnum` before the column also follows every harmless drop before the snapshot, so it cannot reject an event.
  An unknown field after the table's last column shows the form with a rename, but also follows a column that was added and dropped again, with a correct copy. Only a comparison of values separates these cases.
- **Test:** `DebeziumCheckTest.aReplacementBetweenTheSnapshotAndTheSourceIsReported` is expected to fail.
