# Correct migrations stopped a Debezium source

- **Found by:** an independent tester, which is a model, with PostgreSQL and Debezium.
- **How it showed:** After `RENAME amount TO old_amount` and `ADD amount` in both tables, with no event in between, a source with a correct copy needed a reload. With `checked = false`, 0.4.0 had continued.
- **Cause:** `ColumnHistory.checkTable` and `TableIdentity.hasOtherValues` took every new column with a known name for a replacement.
- **Fix:** Both accept it while the name's former column still exists. The next event must then have a field for that column too, so a change of only the copy is still rejected.
- **Cost:** A change of only the copy of an unchecked source is reported at the next event, instead of at once.
- **Open:** A drop and an unrelated addition between the snapshot and `CREATE` reject the first event, since a rename gives the same fields. Accepting it would bring back
  [a silent NULL](debezium-ddl-before-source-stores-null.md), so the error and the manual name `checked = false` instead. An exchange of two names in both tables is rejected too: its events have the same field names as after an exchange in only the copy.
- **Test:** `DebeziumCheckTest.aNewColumnMayTakeTheNameOfARenamedOneOnlyInBothTables` and `UpstreamCheckTest.aNewColumnMayTakeTheNameOfOneThatWasRenamedInBothTables`. `DebeziumCheckTest.aDropAndAnUnrelatedAdditionBeforeTheSourceAreAccepted` is expected to fail.
