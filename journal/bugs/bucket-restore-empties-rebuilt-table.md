# A restore from the bucket emptied a rebuilt or reloaded table

- **Found by:** a model that tested the operator's tools on separate processes.
- **How it showed:** A backed-up table of 1,000 rows was copied, dropped and replaced, or truncated and reloaded. A restore without log disks after the next periodic backup gave 0 rows.
- **Cause:** That backup had the `DROP` or `TRUNCATE` and replaced the earlier one, while the new rows were only in the log.
- **Fix:** If a catalog lacks or redefines a table or view of the stored backup, the untiered log is copied before the backup is stored. That includes renames, because a swap of names
  also hides rows. The copies' indexes are under `index-VERSION`, which only a restore of that version or a later one reads. After a crash, or in a rehearsal, the earlier backup
  would otherwise add reloaded rows to the truncated ones. For the same reason a shard's copy ends at its first entry of a later catalog version.
- **Rejected, not built:** Keeping the earlier backup until the bucket covers the change. Expiry would have to keep its objects, and the restore would have to leave out later entries.
- **Cost:** Each such backup copies the untiered log that no segment holds yet, and offloading copies it again later. The backup, and the expiry and offloading that need it, wait for that copy and for
  every shard. An earlier release ignores the copies.
- **Limits:** A backup between the `TRUNCATE` and the rows of one `COMMIT` has the table as readers saw it then, until the rows are tiered. Rows that `INSERT` and `DELETE` move between tables are restored
  by each table's own tiering, which is [an open bug](bucket-restore-splits-move.md). A restore with too few disks applies the catalog changes on them, also where it reports that writes may be missing.
- **Test:** `RebuiltTableRestoreTest`, `BackupLogTest`.
