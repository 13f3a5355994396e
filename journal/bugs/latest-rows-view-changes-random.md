# A rerun returned other rows once a subquery of latest rows below `random()` had a view

- **Found by:** an independent tester, which is a model.
- **How it showed:** A random sample of a store's latest 20 rows changed from the second execution on, at one cut.
- **Cause:** The view has the time in place of the row identity, which it assumed to break only ties. Here the identity was also an output, from which `random()` is computed.
- **Fix:** A top-N says which of its expressions are outputs. It has no view if one of those, a filter or a join reads the identity.
- **Cost:** Such a subquery scans its span of time at each execution.
- **Test:** `LatestRowsTest.viewSuppliesNoRowIdentity`.
