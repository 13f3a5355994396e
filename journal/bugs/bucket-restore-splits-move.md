# A restore from the bucket can lose or repeat moved rows

This is fixed: [a backup is one cut](../backup-at-one-cut.md). The rest is the record from before that.

- **Found by:** a model that tested the operator's tools. The manual had it only as a caveat.
- **How it showed:** A transaction moved 100 rows with `INSERT ... SELECT` and `DELETE`. One of the two tables was tiered, a periodic backup followed, and all metadata and log disks were lost.
  The restored tables together had 0 rows if the source was the tiered one, and 200 if the target was.
- **Cause:** A periodic backup has each table's newest snapshot, and those end at different log positions. The offloaded log, which would even them out, is two to four minutes old.
  With the `DELETE` and without the `INSERT`, even rows that an earlier `sonmar.backup()` covered are lost.
- **Not affected:** A restore with two of three log disks, and a move that ended before `sonmar.backup()` or that both tables have tiered.
- **Tried:** Copying the untiered log before every backup, as [before one with DDL](bucket-restore-empties-rebuilt-table.md). It changes one condition in `BackupStore`. `TieringRecoveryTest` passed with it, and `BackupLogTest`, which requires that other backups copy nothing, failed. The run of `MovedRowsRestoreTest` with it did not finish in time.
  It was dropped for these reasons, which follow from the code and were not measured:
  - Tiering changes the catalog in every round, so nearly the whole log would be uploaded twice.
  - One node copies all shards, and trimming and offloading wait for the backup. Above that node's bandwidth the log disks would fill, and one unavailable shard would stop every backup. Both are worse than the bug.
  - It is incomplete. Nodes offload their shards independently, and a copy ends at a shard's first entry of a later catalog version, so shards can still end at different cuts.
- **Rejected, not built:** Restoring earlier snapshots, up to the end of the offloaded log. That discards minutes of acknowledged writes that the bucket has, against the manual's "about a minute".
- **What a fix needs:** Each node copies its own shards up to one recorded cut, the backup is published after all of them, and a restore without disks ignores entries beyond that cut.
  That changes the backup's format, and the rule that a backup precedes the entries that it describes.
- **Test:** `MovedRowsRestoreTest`.

## A table between its `TRUNCATE` and its load

A backup that is stored between the two has the empty table. This breaks no promise: it is a state that the table had, since a backup with a `TRUNCATE` comes with every earlier write, and the bucket is then only behind
by the load. The load follows with the table's next tiering round, like any write of that time. A `sonmar.backup()` after the job covers both, and so do the log disks.
`RebuiltTableRestoreTest` covers a backup after the load.
