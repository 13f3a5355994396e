# After ALTER TABLE, the identical retry of a transaction was refused

- **Found by:** an independent tester, which is a model.
- **How it showed:** `22023`, "already used for a different write", if the altered table had an `INSERT` of constants that was not the write with the key. In the other direction, a key that was
  reused with `'30 days'` for `'1 month'`, `1.00` for `1.0` or `-0` for `0` was a duplicate.
- **Cause:** Only the write with the key had the digest of its statement. The others had that of their whole rows, which depends on the table's columns. The digest of rows followed SQL's equality.
- **Fix:** Each `INSERT` has the digest of its statement, since a key may follow it. A later write that no longer plans or decodes gets its recorded count, as the write with the key does.
  A third digest covers what SQL's equality ignores. The outcome has format version 2; one of version 1 still matches by its rows.
- **Cost:** One SHA-256 of the tokens and parameters of each `INSERT` of constants, also without a key, and 16 bytes for each recorded outcome. A transaction of several writes that release 0.4.0 has committed
  is recognized by its rows alone, so its retry is still refused after both an upgrade and an `ALTER TABLE`.
- **Test:** `TransactionRetryTest.retryIsADuplicateAfterAlterTableOfAWriteWithoutTheKey`, `retryIsADuplicateIfAWriteAfterTheKeyHasBecomeInvalid` and `keyOfAnotherValueThatIsEqualInSqlIsRefused`; `RecordedOutcomeTest.anOutcomeOfFormatVersion1MatchesByItsRows`.
