# A Debezium source's first event stored NULL after a rename

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** After the upgrade from 0.4.0, a source with `unknown_fields = 'ignore'` got its first event after a column's rename. It stored NULL, and the rename of the copy then needed a reload.
- **Cause:** The `ColumnHistory` of an upgraded or new source is empty, so the first event defined it.
- **Fix:** Events are [compared with the stored catalog](debezium-ddl-before-source-stores-null.md) too. An identity of 0.4.0 gets its column IDs from its own names, not from those at the next check.
- **Cost:** None beyond that comparison. An unchecked source has no catalog, so its first event still defines its fields.
- **Test:** `DebeziumCheckTest.theFirstEventOfASourceIsRejectedAfterARename`.
