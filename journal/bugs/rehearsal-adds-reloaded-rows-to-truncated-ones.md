# A rehearsal had both the truncated and the reloaded rows

- **Found by:** a model that tested restores, on separate processes with 100 ms of store latency.
- **How it showed:** The source repeated `TRUNCATE`, a load of 1,000 rows and `sonmar.backup()`. The restored table had 2,000 rows.
- **Cause:** `restore` read the backup and listed the segments later. In between, the source stored a later backup and its entries.
- **Fix:** `BackupListing` reads the newest backup again after the listing, and starts over with it if it changes a table or view.
  It lists the shards concurrently, so that an attempt fits between two backups.
- **Cost:** One more listing and read of the backups. After 200 attempts, `restore` refuses and changes nothing.
- **Test:** `BackupLogTest.restoreContinuesWithTheBackupThatTheListedSegmentsNeed`.
