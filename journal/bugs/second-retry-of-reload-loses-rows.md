# A second retry of `DELETE` and a load committed with rows missing

- **Found by:** the tester who checked this release's change, which is a model.
- **Cause:** A retry repeated the keys that its own `DELETE` found. Those that a failed retry had deleted were neither found nor in a missing part.
- **Fix:** [A retry skips the `DELETE`](../transaction-retries.md) once the load has a stored part.
- **Test:** `IdempotencyKeyTest.secondRetryOfAReloadKeepsItsRows`, `TransactionRetryTest.reloadKeepsItsRows`.
