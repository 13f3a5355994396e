# `sonmar.backup()` left a corrupt backup in place

- **Found by:** a model that tested the operator's tools, from the code. It was not reproduced on separate processes.
- **How it showed:** With an unchanged catalog, the call succeeded although the only backup was unreadable.
- **Cause:** It checked only that a backup of the latest version was listed.
- **Fix:** It reads the newest backup, and stores the latest catalog if that one is corrupt.
- **Cost:** One more read for each call. The periodic job has since come to write its backup at each run: on separate processes, with an interval of 5 s and an unchanged catalog, it had replaced a corrupt one after 12 s.
- **Test:** `BackupLogTest.backupProcedureReplacesACorruptBackupOfTheLatestVersion`.
