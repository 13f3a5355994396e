# A retried move deleted rows that it had not copied

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** A gateway died between the registrations of a transaction's keys. The retry copied at the first attempt's cut, and deleted at its own.
- **Cause:** Nothing checked that the writes of a `REPEATABLE READ` retry read one cut. A `DELETE` without a key had the same effect.
- **Fix:** After a retried write has read a table, `RetryCheck` fails the commit of a new write that changes its rows, with `40003`.
- **Cost:** Such a transaction cannot be completed with its keys.
- **Test:** `IdempotencyKeyTest.retriedMoveDeletesNoRowThatItsCopyLacks`.
