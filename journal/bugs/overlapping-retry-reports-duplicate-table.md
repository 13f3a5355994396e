# A retry that overlapped its first attempt failed with 42P07

- **Found by:** an independent tester, which is a model.
- **How it showed:** The first attempt committed between the retry's `CREATE TABLE` and its next statement. That statement failed with "already exists", so the client took an applied transaction for a failed one.
- **Cause:** Each statement replays the transaction's DDL on its newer catalog, and the error of that replay was passed on unchanged.
- **Fix:** A step that has succeeded can fail only because of a concurrent change. In a transaction with a key, also one that no write has taken yet, that is `40001`. The next attempt reports the outcome.
- **Cost:** If an unrelated transaction has taken the name, the client gets `42P07` one attempt later.
- **Test:** `TransactionRetryTest.attemptThatIsOvertakenAfterItsDdlCanBeRetried`.
