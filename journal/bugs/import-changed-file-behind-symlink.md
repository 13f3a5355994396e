# A changed file behind a switched link was loaded as a new one

- **Found by:** an independent tester, which is a model.
- **How it showed:** `--changed-files=replace` left the rows of both versions.
- **Cause:** The ledger recorded only the path with its links resolved.
- **Fix:** It also records the path as given. Entries of earlier versions lack it.
- **Cost:** None.
- **Test:** `ImportIntegrityTest.replacesAFileBehindASwitchedLink`.
