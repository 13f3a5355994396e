# A retried move through a work table deleted an uncopied row

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry moved a newer row from `inbox` to a work table, which its copy did not read again.
- **Cause:** `CutDependencies` ignored a write that fills the copy's source.
- **Fix:** The sources of such a write must be unchanged since the first attempt.
- **Cost:** The retry scans them twice.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing`.
