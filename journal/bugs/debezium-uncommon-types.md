# Debezium's less common types were stored wrongly

- **Found by:** an independent tester, which is a model.
- **How it showed:** A `date[]` or `timestamp[]` became day or microsecond counts in `jsonb`, and the bit string `0011` the text `\x03`. A column of type `name`, `pg_lsn` or a composite type was NULL.
- **Cause:** An array's elements were not converted, and a bit string counted as plain bytes. Debezium omits a column whose type it does not know.
- **Fix:** Elements are converted by their schema. A bit string, whose length the event lacks, is rejected unless its column is `bytea`.
- **State:** The omitted column is open. Its event and schema equal those of a source table that has not added the column yet or has dropped it, where NULL is right. The manual now requires `include.unknown.datatypes=true`.
  Likewise, a `numeric` infinity in string mode equals the text `POSITIVE_INFINITY`, which a `text` column stores.
- **Cost:** Events with a bit string for a column other than `bytea` are rejected.
- **Test:** `DebeziumEventsTest.anArrayHasTheValuesOfItsElements`, `aBitStringIsNotStoredAsText` and `aValueOfAnUnknownTypeArrivesAsBytesIfItIsIncluded`. `aValueOfAnUnknownTypeIsNotStoredAsNull` is expected to fail.
