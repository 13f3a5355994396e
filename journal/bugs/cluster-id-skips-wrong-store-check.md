# `restore --cluster-id` accepted trimmed disks with the wrong bucket

- **Found by:** a tester, which is a model, in its check of [the restore before a first backup](restore-before-first-backup.md).
- **How it showed:** With an empty store and one stale disk, it reported no loss and 0 tables. The disks then belonged to the new log, so a restore from the right bucket lacked the tail.
- **Cause:** The option skipped both checks of the store, although it only answers which cluster is meant.
- **Fix:** A store without the cluster's heartbeat is refused whenever the log has been trimmed.
- **Test:** `FirstBackupRestoreTest.trimmedDisksRefuseAStoreWithoutTheirCluster`.
