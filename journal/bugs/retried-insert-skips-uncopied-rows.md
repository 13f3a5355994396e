# A plain INSERT after a retried copy overwrote or skipped newer rows

- **Found by:** a tester, which is a model.
- **How it showed:** After a copy with a key, the retry of `INSERT INTO inbox SELECT id, 0 FROM inbox` reset a row that nothing had copied. An `INSERT` of `max(id)` advanced a watermark past one.
- **Cause:** Only statements that read their target were restricted to the copied rows, although an `INSERT` replaces rows too.
- **Fix:** [The rule for two cuts](../transaction-retries.md#two-cuts-in-one-retry).
- **Cost:** Such a retry scans the common source at both cuts, and gives `0A000` if it differs.
- **Test:** `RetryCutTest.retryNeitherOverwritesNorSkipsAnUncopiedRow`.
