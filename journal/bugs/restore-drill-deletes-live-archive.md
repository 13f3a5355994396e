# A restore rehearsal deleted the live cluster's archive, and ended its backups

A tester, which is a model, found it. A second cluster restored the backup in a running cluster's bucket. Its first sweep deleted the live table's current files.
If only `restore` ran, the live cluster's `sonmar.backup()` succeeded from then on and stored nothing.

**Cause.** A restored cluster kept the cluster ID, which was the prefix of all objects. Its backup was 1,000,000 versions ahead and replaced the
live one, and `BackupStore` compared versions without the log ID.

**Fix.** Every restore starts a log with its own prefix and its own backups, and neither writes nor deletes under another. It reads its ancestors' archive
files in place, and copies the needed offloaded segments. `sonmar reclaim` is the separate, destructive step that hands the ancestors' objects over.
Tiering nodes write a heartbeat, by which `reclaim` refuses an ancestor that has run since, and `restore` tells a superseded log from a rehearsal's source.

| Rejected option | Reason |
| --- | --- |
| Refuse if the source has a recent heartbeat, and take over its prefix otherwise | A stopped cluster, or one whose tiering is down, looks dead. A mistaken restore could not be undone. |
| Hand the objects over if the log disks took part | The disks may be copies. |
| Hand them over after some days of silence | The same loss, later |
| Copy the archive | Iceberg's locations are absolute, so every manifest would be rewritten, and a restore would take hours. |

**Cost.** Files from before a restore stay until `reclaim`. A restore copies the offloaded log that its tables and cuts need. Each tiering node writes one small object every 30 s.
A heartbeat does not show a source whose tiering nodes have been down since the restore, so `reclaim` refuses every source whose disks the restore did not take over, unless the operator declares it lost with `--lost-log-id`.

**Tests.** `RestoreRehearsalTest`; `StoreOwnershipTest.backupReplacesDeletedObjects`.
