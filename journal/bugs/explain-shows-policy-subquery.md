# EXPLAIN showed the result of another role's policy subquery

- **Found by:** an independent tester, which is a model.
- **How it showed:** The grantee of a view saw `NOT (store IN ('HIDDEN'))`, with values of a table that only the view's owner may read.
- **Cause:** A policy's subquery becomes a constant of the plan, also if it has run with the owner's rights.
- **Fix:** Each such subquery records its role, and `EXPLAIN` fails with `0A000` unless the user has that role's rights. Hiding the constant was rejected: the counts of files and rows depend on it.
- **Cost:** The grantee cannot explain queries of such a view.
- **Test:** `AccessControlTest.explainsNoPolicySubqueryOfAnotherRole`.
