# A restored file kept the rows of the version that it overwrote

- **Found by:** the random import model of a tester, which is a model.
- **How it showed:** The table had two versions of a path. The earlier file was put back, and `--changed-files=replace` skipped it and kept the newer rows.
- **Cause:** A file counted as unchanged if it was any version of its path, and not only the last.
- **Fix:** It counts as changed if the last version of its real path has other bytes. A link that returns to an unchanged file still replaces nothing.
- **Earlier entries:** An entry of an earlier release has no digest of its bytes, and may have been loaded through a link. `replace` refuses that ambiguous case (`ImportIntegrityTest.refusesToKeepALaterVersionWhoseEntryHasNoOrigin`).
- **Cost:** The default policy refuses such a file, like any other change.
- **Test:** `ImportLinkTest.aRestoredFileReplacesTheLastVersionOfItsPath`.
