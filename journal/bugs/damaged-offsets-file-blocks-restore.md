# One missing offsets file stopped the restore of all tables

- **Found by:** an independent tester, which is a model.
- **How it showed:** `restore` failed, also with `--allow-data-loss`, although the file belonged to a dropped table in a saved cut.
- **Cause:** It read every snapshot's offsets, and did not handle damage as the running cluster does.
- **Fix:** It names the snapshot as unreadable, copies all the log that its table still has, and restores the rest with `--allow-data-loss`.
- **Cost:** None.
- **Test:** `CorruptIndexRestoreTest.damagedOffsetsFileFailsOnlyItsTable`.
