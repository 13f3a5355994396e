# A corrupt index of the offloaded log failed a restore

- **Found by:** a model that tested restores, on separate processes.
- **How it showed:** After one byte of an `index-VERSION` object changed, `restore` failed although it had all log disks, also after `sonmar.backup()`.
- **Cause:** A restore read the index of every needed segment, also where the disks had its entries. `sonmar.backup()` checked only `index/`, but a restore prefers the index of a backup with the same range.
- **Fix:** `BackupListing` reads each listed index of either kind, and lists again without the corrupt ones. If a table or a dropped saved cut may need entries of such a segment that no disk and no other segment has,
  `restore` names the index as a loss, which needs `--allow-data-loss`. `sonmar.backup()` deletes the corrupt indexes of backups after it has copied their shard.
- **Cost:** A restore reads each index once more, and scans the disks again if one is corrupt. The call needs one listing for each shard, and one read for each index of a backup.
- **Limit:** A corrupt index of trimmed entries is a lost object. It leaves a gap in its shard, and a restore with disks then also leaves out that shard's entries on them, and says so.
- **Test:** `CorruptIndexRestoreTest`, `BackupLogTest.backupProcedureDeletesACorruptIndexOfABackup`.
