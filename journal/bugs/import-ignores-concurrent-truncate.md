# An import that overlapped a `TRUNCATE` loaded only some of its files

- **Found by:** an independent tester, which is a model.
- **How it showed:** It exited with status 0 after skipping a file whose rows the `TRUNCATE` had removed.
- **Cause:** Each commit took the current head as its base, so nothing compared it with the version of the plan.
- **Fix:** Every commit of an import checks the truncation version that its plan read, and the committer carries that check into its transaction.
- **Cost:** None.
- **Test:** `ImportIntegrityTest.failsIfTheTableIsTruncatedAfterPlanning`.
