# A skipped `CREATE TABLE IF NOT EXISTS ... AS` failed after its message had committed

- **Found by:** an independent tester, which is a model.
- **How it showed:** For a role without `WRITE` on the existing table, the message failed with `XX000`, and its earlier `INSERT` was stored.
- **Cause:** The DDL left its tag to the write that follows it, and that write was omitted for such a role. Two places decided that, with different conditions.
- **Fix:** Both use `SchemaStatements.findWritableTable`. An idempotency key that the skipped statement cannot record is now an error; it used to stay for a later write.
  Errors after a commit are [`40003`](failed-returning-keeps-write.md).
- **Cost:** None.
- **Test:** `WriteGroupTest.skippedCreateTableAsCompletesForARoleThatCannotWriteTheTable`.
