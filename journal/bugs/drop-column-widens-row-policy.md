# A policy admitted every row after DROP COLUMN

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `region IN (SELECT region FROM region_managers ...)` in a subquery, dropping `region_managers.region` succeeded, and the name then denoted the outer column. A cut from before `ADD COLUMN` had the same effect.
- **Cause:** A policy records the ID and name of each column of its sources, but the binder omitted the columns that the catalog lacked.
- **Fix:** Every recorded column keeps its name and position in the policy's scope. A dropped one has a value that no plan can use, so the check of DDL fails with `2BP01`, and a query fails. The sources are bound at the latest catalog.
  Comparing plans at the DDL, as views do, was rejected: it protects neither the policy of a dropped table, which older cuts still use, nor one that 0.4.0 has already widened. The stored format is unchanged.
- **Cost:** A policy whose column was dropped under 0.4.0 now fails its queries until it is replaced.
- **Test:** `AccessControlTest.keepsThePolicyOfAColumnThatIsAddedOrDropped`.
