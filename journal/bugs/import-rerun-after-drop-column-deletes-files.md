# After `DROP COLUMN`, an import took unchanged files for changed ones

- **Found by:** an independent tester, which is a model. No release has the bug.
- **How it showed:** Partitions had files with equal bytes. After their column was dropped and another such file imported, a rerun was refused, and `--changed-files=replace` left 1 of 3 rows.
- **Cause:** Without the column, all those files have the digest of the last one, whose entry was preferred to that of their own path.
- **Fix:** A file is first compared with the entries of its own path.
- **Cost:** None.
- **Test:** `ImportIntegrityTest.skipsAnUnchangedFileThatEqualsALaterOneAfterDropColumn`.
