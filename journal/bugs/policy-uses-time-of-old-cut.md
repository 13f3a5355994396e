# A policy used the time of an old cut

- **Found by:** an independent tester, which is a model.
- **How it showed:** Under `USING (valid_until > now())`, a token or saved cut returned rows whose access had ended.
- **Cause:** Only a policy's subqueries were evaluated at a fresh cut.
- **Fix:** If the client has chosen the cut, each value of the cut in a policy is evaluated like a subquery. Doing so always was rejected: each refresh of a panel would have another constant, and no panel would be incremental.
- **Cost:** At a token, a policy with `age(column)` or a conversion of a text column to a time fails with `0A000`.
- **Test:** `AccessControlTest.evaluatesAPolicyWithTheCurrentTimeAtAnOldCut`.
