# A retried reload emptied its table if a statement in between read it

- **Found by:** an independent tester, which is a model.
- **How it showed:** `DELETE FROM orders`, a write with a subquery on `orders`, and a load with a key were sent twice as one message. The table was empty, and each retry gave `40003`.
- **Cause:** The message was committed as several transactions, so the key did not cover the `DELETE`.
- **Fix:** One transaction commits in stages, and keeps its coverage. It decides what to skip from the first evaluation of the whole message, before any append.
- **Cost:** The memory of a stage is held until the last one ends.
- **Test:** `MessageRetryTest.retriedReloadKeepsItsRows` and `updateInALaterStageThanItsReloadIsAppliedOnce`.
