# A corrupt backup of an obsolete log blocked every restore

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** Selecting any backup failed with the checksum error of another.
- **Cause:** `BackupSelector` read the backups of all logs first.
- **Fix:** It keeps the error, and throws it only from a selection that the corrupt backup could have changed.
- **Cost:** None.
- **Test:** `StoreOwnershipTest.corruptBackupFailsOnlyTheRestoreOfItsOwnLog`.
