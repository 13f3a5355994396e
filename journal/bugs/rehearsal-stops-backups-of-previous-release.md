# A rehearsal ended the backups of a running cluster of the previous release

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** `sonmar.backup()` succeeded there, and a later restore lacked a table.
- **Cause:** The rehearsal's backup was under `backups/CLUSTER_ID/`, where that release takes every key for its own.
- **Fix:** A log's prefix is `backups/CLUSTER_ID.LOG_ID/`.
- **Cost:** None.
- **Test:** `RestoreRehearsalTest` checks the prefix.
