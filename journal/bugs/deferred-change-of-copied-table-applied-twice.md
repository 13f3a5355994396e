# A retried message changed a copied table twice

- **Found by:** an independent tester, which is a model.
- **How it showed:** `INSERT INTO fees SELECT ... FROM accounts` with a key, and `UPDATE accounts ... FROM fees`, charged each fee again in a retry.
- **Cause:** As in [the split reload](deferred-write-splits-retried-reload.md), the `UPDATE` ran in another transaction, and got no derived key.
- **Fix:** The stages share their copies. Such a change cannot read the copy's cut, which lacks the copied rows. So if its key is new in a retry, it reads a fresh cut, and is `0A000`
  if a row that it changes differs from the copied one.
- **Cost:** The change has a registration.
- **Test:** `MessageRetryTest.changeThatReadsTheCopyIsAppliedOnce` and `retryOfAnInterruptedMoveChangesOnlyCopiedRows`.
