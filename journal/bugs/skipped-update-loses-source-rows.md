# A retry skipped `UPDATE ... FROM staging`, and emptied `staging` again

- **Found by:** an independent tester, which is a model.
- **How it showed:** A row that arrived between the attempts was in neither table. [Skipping](../transaction-retries.md) had introduced this.
- **Cause:** Only a write with its own key counted as a copy.
- **Fix:** A retry is `0A000` if a skipped statement would change rows, and a later write without a key, or DDL, changes its source. A derived key was rejected: an attempt that
  stored nothing binds that key's cut, while the `UPDATE` of the next attempt reads a newer one.
- **Cost:** Such a retry needs a check of the tables by its client.
- **Test:** `MessageRetryTest.retryRemovesNoRowThatItsSkippedUpdateHasNotRead`.
