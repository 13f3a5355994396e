# Debezium's `bit(n)[]` was stored as NULL

- **Found by:** an independent tester, which is a model.
- **How it showed:** The column was NULL in every row, without an error.
- **Cause:** Debezium 3.7 gives the array the schema of one element, and sends NULL.
- **Fix:** A NULL bit string is rejected unless its column is `bytea`, as every other bit string already was.
- **State:** open for a `bytea` column and for `bit(1)[]`, whose events equal those of a NULL bit string and a NULL boolean. Debezium omits `interval[]`, `money[]` and
  `bit varying[]` from the schema too, also with `include.unknown.datatypes=true`, so they look like [a column that the source lacks](debezium-uncommon-types.md).
- **Cost:** A true NULL of a bit string is rejected too in such a column.
- **Test:** `DebeziumEventsTest.anArrayOfBitStringsIsRejected`. `anArrayOfSingleBitsIsNotStoredAsNull` is expected to fail.
