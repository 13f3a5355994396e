# A retry is refused after both `ALTER TABLE` and the upgrade

- **Found by:** an independent tester, which is a model, in its check of [the fix for retries after `ALTER TABLE`](transaction-retry-refused-after-alter.md).
- **How it showed:** A transaction inserted into two tables, and the first got a column. Its identical retry was recognized before the upgrade, and got `22023` after it. Nothing was written twice.
- **Cause:** That fix identifies an `INSERT` without the key by its statement. Earlier outcomes have the hash of its rows there, so only the digest of all rows can match, and the new column changes that.
- **Open:** A third digest, computed as before, would serve only the first hour after the upgrade. The changelog has the upgrade step instead.
- **Test:** None; it needs the earlier release.
