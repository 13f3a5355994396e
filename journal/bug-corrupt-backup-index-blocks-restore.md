# A corrupt `index-VERSION` object survived `sonmar.backup()`

- **Found by:** a model that tested restores, on separate processes.
- **How it showed:** After one byte of the object changed, `sonmar.backup()` succeeded, and `restore` failed although it had all log disks.
- **Cause:** The call checked only `index/`, but a restore prefers the index of a backup with the same range.
- **Fix:** After it has copied a shard, the call deletes the corrupt indexes of backups, which the copy has made redundant.
- **Cost:** One listing for each shard, and one read for each such index. A restore still fails, and names the object, if no call followed the corruption.
- **Test:** `BackupLogTest.backupProcedureDeletesACorruptIndexOfABackup`.
