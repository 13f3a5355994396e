# A retry rebuilt a table from an emptied source

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** A transaction rebuilt `report` from `staging`, copied `staging` with a key, and emptied it. Its retry emptied `report`.
- **Cause:** `CutDependencies` checked only writes that had rows.
- **Fix:** A write without rows is checked too. [The retry is refused](../transaction-retries.md#destructive-retries) if it has destructive DDL.
- **Cost:** A write that matches nothing in a changed source is refused too.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing`.
