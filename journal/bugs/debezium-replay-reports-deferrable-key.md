# A repeated transaction was reported as a deferrable key

- **Found by:** a tester, which is a model, by killing Kafka Connect. It is a regression of 351c737e, which no release has.
- **How it showed:** A source with a plain primary key and right rows kept an `error` that asked for a reload.
- **Cause:** Debezium sent a transaction that deletes and reinserts a row twice. `DuplicateKeyCheck` paired the first create with the repeated delete, since it compared only their transaction IDs.
- **Fix:** The positions must ascend from the create to the delete, as from the previous event to the create. Both comparisons include the previous commit's LSN where the events have it,
  because an insert that waits for its key can have a lower LSN than an earlier transaction.
- **Cost:** None.
- **Test:** `DebeziumFidelityTest.aRepeatedTransactionThatReplacesARowIsNoError` and `aRepeatedCreateDoesNotFollowTheRowOfALaterTransaction`.
