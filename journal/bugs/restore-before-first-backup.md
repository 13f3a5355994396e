# `restore` refused complete log disks before the cluster's first backup

- **Found by:** a model that tested restores, on separate processes.
- **How it showed:** A new cluster lost its metadata after `CREATE TABLE` and `INSERT`. `restore` said "there is no backup".
- **Cause:** Only a backup named the cluster. An unused cluster stores none, so that a restore need not choose between it and the bucket's real cluster.
- **Fix:** `InitialBackup` matches the disks with the clusters that have a heartbeat and no backup, or with `--cluster-id`. If the disks have
  position 0 of exactly the configured shards, it stores the empty backup of version 0, and the restore continues as usual.
- **Cost:** Two more listings for each restore, and a second scan of the disks in this case. The empty backup stays if the restore then refuses.
- **Without a heartbeat:** If no tiering node had ever reached the store, nothing named the cluster, because `identity` has only a hash of its ID. A log node now writes the ID to `cluster-id` at its start,
  and a restore takes it as a candidate for that hash. Writes do not depend on the store, and `identity` keeps its format. A node whose disk is full starts without the file; one intact copy suffices.
- **A wrong bucket** looks the same. So `restore` refuses, and stores nothing, if the log has been trimmed, which only a tiering node does. If the bucket has other clusters' backups, it names the ID and needs `--cluster-id`.
- **Test:** `FirstBackupRestoreTest`.
