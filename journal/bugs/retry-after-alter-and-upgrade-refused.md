# A retry was refused after both `ALTER TABLE` and the upgrade

- **Found by:** an independent tester, which is a model, in its check of [the fix for retries after `ALTER TABLE`](transaction-retry-refused-after-alter.md).
- **How it showed:** A transaction inserted into two tables, and the first got a column. Its identical retry was recognized before the upgrade, and got `22023` after it. Nothing was written twice.
- **Cause:** That fix identifies an `INSERT` without the key by its statement. Earlier outcomes have the hash of its rows there, so only the digest of all rows could match, and the new column changes that.
- **Fix:** Against an outcome of format version 1, a write without a key is identified by its rows, also for its row count. The upgrade then recognizes each retry that 0.4.0 does.
- **Cost:** None for new outcomes.
- **Open:** If the altered table is that of an `INSERT` without the key, 0.4.0 refuses the retry too, and has stored only a hash of the rows in their former columns. It ends with those keys, an hour after the upgrade.
- **Test:** `IdempotentRetryTest.retryMatchesAnOutcomeOfFormatVersion1AfterAlterTable`. `retryMatchesAnOutcomeOfFormatVersion1AfterAlterTableOfAWriteWithoutAKey` is expected to fail.
