# The retry of a synchronization emptied its table

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** `UPDATE ... SET is_stale`, a load with a key, and `DELETE ... WHERE is_stale` committed twice, and left no row.
- **Cause:** A retry repeated only the rows that its transaction deletes again, not those that it replaces again.
- **Fix:** [A retry skips the `UPDATE`](../transaction-retries.md). A first fix refused every retry with `40003`. Repeating the replaced rows too was tried: `TransactionHistoryTest` then found a write applied twice on 24 of 400 seeds.
- **Cost:** One more log append.
- **Test:** `IdempotencyKeyTest.retriedSynchronizationKeepsItsLoadedRows`.
