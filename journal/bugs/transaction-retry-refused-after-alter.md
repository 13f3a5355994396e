# After ALTER TABLE, the identical retry of a transaction was refused

- **Found by:** an independent tester, which is a model.
- **How it showed:** `22023`, "already used for a different write", if the altered table had an `INSERT` of constants that was not the write with the key. In the other direction, a key that was
  reused with `'30 days'` for `'1 month'`, `1.00` for `1.0` or `-0` for `0` was a duplicate.
- **Cause:** Only the write with the key had the digest of its statement. The others had that of their whole rows, which depends on the table's columns. The digest of rows followed SQL's equality.
- **Fix:** Each `INSERT` has the digest of its statement, since a key may follow it. A later write that no longer plans or decodes gets its recorded count, as the write with the key does.
  A third digest covers what SQL's equality ignores. The outcome has format version 2; one of version 1 still matches by its rows.
- **Cost:** One SHA-256 of the tokens and parameters of each `INSERT` of constants, also without a key, and 16 bytes for each recorded outcome. The gateway's CPU time for a row of four values went from 7.5 to 9.2 µs
  in statements of 1,000 rows, and from 16.6 to 19.6 µs in statements of one (one run each on a busy machine with 32 cores, between builds that also differ in other changes). Hashing whole tokens instead of characters gave 8.1 and 18.5 µs, which is
  too close to the noise to keep. A transaction of several writes that release 0.4.0 has committed
  is [recognized as that release did](retry-after-alter-and-upgrade-refused.md).
- **Test:** `TransactionRetryTest.retryIsADuplicateAfterAlterTableOfAWriteWithoutTheKey`, `retryIsADuplicateIfAWriteAfterTheKeyHasBecomeInvalid` and `keyOfAnotherValueThatIsEqualInSqlIsRefused`; `RecordedOutcomeTest.anOutcomeOfFormatVersion1MatchesByItsRows`.
