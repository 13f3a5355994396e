# A retried transaction undid later writes

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** The retry of an `INSERT` with an idempotency key and an `UPDATE` of its row restored the first values, or a deleted row.
- **Cause:** The `UPDATE` read the `INSERT`'s buffered row. The shard deduplicated the `INSERT`, so nothing conflicted.
- **Fix:** Every key of a write with an idempotency key counts as [diverged](batch-revives-deleted-row.md). Asking beforehand whether the write is stored is not enough, because another attempt may race.
- **Cost:** The commit reads those keys that later statements have examined, which are all of them unless a statement names one key.
- **Test:** `BufferedDependencyTest.retryDoesNotBuildOnTheRowOfADeduplicatedInsert`, and `TransactionHistoryTest`.
