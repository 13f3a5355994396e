# `--changed-files=replace` removed another file's rows

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** After `import latest`, the link moved, and an import of its new target by the real path replaced the earlier day.
- **Cause:** The ledger's given path was resolved again, and compared with the file's real path.
- **Fix:** Given paths are compared with given paths, and real ones with real ones.
- **Cost:** None.
- **Test:** `ImportIntegrityTest.keepsTheRowsOfAnotherFileThatALinkOnceNamed`.
