# `restore` refused complete log disks before the cluster's first backup

- **Found by:** a model that tested restores, on separate processes.
- **How it showed:** A new cluster lost its metadata after `CREATE TABLE` and `INSERT`. `restore` said "there is no backup".
- **Cause:** Only a backup named the cluster. An unused cluster stores none, so that a restore need not choose between it and the bucket's real cluster.
- **Fix:** `InitialBackup` matches the disks with the clusters that have a heartbeat and no backup, or with `--cluster-id`. If the disks have
  position 0 of exactly the configured shards, it stores the empty backup of version 0, and the restore continues as usual.
- **Cost:** Two more listings for each restore, and a second scan of the disks in this case. The empty backup stays if the restore then refuses.
- **Open:** If no tiering node has ever reached the store, there is no heartbeat, and a disk has only a hash of the cluster ID. That needs a change of the disk format.
- **Test:** `FirstBackupRestoreTest`; the open case is expected to fail.
