# A power loss left the metadata nodes with only empty snapshots

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a burst of DDL and a power loss, all three nodes were damaged, and the cluster did not start.
- **Cause:** ZooKeeper fsyncs only a snapshot that a leader has sent. Older snapshots and logs were removed at once after each new one, which might exist only in the page cache.
- **Fix:** Every snapshot is written to a new file, fsynced and renamed, and the directory is fsynced, before anything is removed.
- **Cost:** Two fsyncs for each snapshot, which follows 8 to 16 MiB of transactions or an election.
- **Test:** `SnapshotDurabilityTest`.
