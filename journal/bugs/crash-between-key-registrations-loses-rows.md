# A retried move deleted rows that it had not copied

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** A gateway died between the registrations of a transaction's keys. The retry copied at the first attempt's cut, and deleted at its own.
- **Cause:** Nothing checked that the writes of a `REPEATABLE READ` retry read one cut. A `DELETE` without a key had the same effect.
- **Fix:** [A change of the copied table](../transaction-retries.md) reads the copy's cut, and gets a key if it has none. A first fix refused every retry with `40003`.
- **Cost:** A registration for that change.
- **Test:** `IdempotencyKeyTest.retriedMoveDeletesNoRowThatItsCopyLacks`, `TransactionRetryTest.moveDeletesOnlyTheRowsThatItHasCopied`.
