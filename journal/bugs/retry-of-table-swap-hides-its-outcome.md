# The retry of a committed table swap failed with `42P07` or `2BP01`, and did not say that it was applied

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a lost reply, a client would take its committed transaction for failed.
- **Cause:** The explanation of a DDL error looked the key up only under the table's ID, which is new in such a retry. It also covered only errors of class `42`, and none from resolving a schema's name.
- **Fix:** It looks up the same log keys as the commit, for every error with which DDL refuses the catalog's state.
- **Cost:** One lookup for such an error in a transaction with a key.
- **Test:** `IdempotencyKeyTest.retryWhoseDdlCannotRunTwiceSaysThatItWasApplied`.
