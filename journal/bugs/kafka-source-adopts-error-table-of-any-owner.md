# Users could read a Kafka source's rejected records, its errors and the formulas of summaries

- **Found by:** an independent tester, which is a model, from the code.
- **How it showed:** A user who had created `SOURCE_errors` received the later source's rejected records. Every user saw the `error` of a JSON or Avro source, and `sonmar.summaries.measures`, which can have the constants of other users' queries.
- **Cause:** `CREATE KAFKA SOURCE` compared only the table's columns. The two system tables checked no privilege, except for a Debezium source.
- **Fix:** The error table must be a superuser's. Both columns need `READ` on the whole table, without a row policy.
- **Cost:** A monitoring user without that privilege sees only that a task has an error.
- **Test:** `KafkaSourceTest.aUserReadsNeitherTheRejectedRecordsNorTheErrorsOfASource` and `MaterializedViewTest.viewIsFreshAndOtherQueriesUseItsSummary`.
