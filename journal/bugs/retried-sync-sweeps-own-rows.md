# A retried sweep deleted the rows of its own load

- **Found by:** a tester, which is a model.
- **How it showed:** The retry of an upsert of `now()` with a key, and `DELETE ... WHERE synced_at < now()`, committed and left no row.
- **Cause:** The load kept the first attempt's time, and the `DELETE` ran again with a new one. A subquery on a changed source did the same.
- **Fix:** The commit records such statements as complete, and a retry skips them. Without that record, [the rule for two cuts](../transaction-retries.md#two-cuts-in-one-retry) decides.
- **Cost:** One more log append. An interrupted sweep that matches loaded rows gives `0A000`.
- **Test:** `RetryCutTest.retrySkipsACompletedSweep` and `interruptedSweepOfTheLoadedRowsIsRefused`.
