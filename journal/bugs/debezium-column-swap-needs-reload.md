# A column that was replaced in both tables stopped a Debezium source

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** After `ADD new_total`, a backfill, `DROP total` and `RENAME new_total TO total` in both tables, an unchecked source with a correct copy needed a reload.
- **Cause:** `ColumnHistory` compared by field name, and still had `total` for the dropped column.
- **Fix:** A column that has received any field of the latest events may change its name to that of another. An event that still has the column's former field is rejected, since then only the copy was changed.
- **Cost:** None.
- **Test:** `DebeziumFidelityTest.aColumnMayReplaceAnotherInBothTables` and `aColumnThatIsReplacedOnlyInTheCopyDoesNotReceiveTheOtherField`.
