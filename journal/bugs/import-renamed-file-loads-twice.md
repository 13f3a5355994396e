# A file that was renamed and then corrected loaded twice

- **Found by:** a tester, which is a model.
- **How it showed:** An import skipped the renamed file. After its correction, the next import loaded it as a new file, beside the old rows.
- **Cause:** The ledger had only the path from which a file was first loaded.
- **Fix:** An import records each other path at which it skips a source, and that source is the path's newest version.
- **Rejected:** Moving the source's path forgets the original, if the file was only copied. A list of paths in each source cannot tell which of two files a path had last, after they swapped names.
- **What remains:** A file that is renamed and corrected with no import in between has nothing in common with its old version. The importer sees the same as when a job deletes yesterday's file and writes today's, so refusing it would stop each such job. `RepeatedImportTest.fileThatIsRenamedAndCorrectedReplacesItsRows` is expected to fail.
- **Cost:** An import that finds a file at a new path commits a snapshot, even if it loads nothing.
- **Test:** `ImportIntegrityTest.refusesAFileThatWasRenamedAndThenChanged` and `replacesTheRowsThatAPathLastHadAfterTwoFilesSwapNames`.
