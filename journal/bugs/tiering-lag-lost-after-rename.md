# A renamed table had no tiering lag, or another table's

- **Found by:** an independent tester, which is a model.
- **How it showed:** `sonmar.tiering` showed NULL after a rename or `CREATE TABLE AS`, and a new table with the old name showed the old table's lag.
- **Cause:** The gauge was labeled with the name that the table had when its task started.
- **Fix:** After a rename, the task registers its gauge under the new name. A label with the table's ID was rejected: alerts need the name.
- **Cost:** A rename interrupts a running round.
- **Test:** `TieringNodeTest.lagFollowsARename`.
