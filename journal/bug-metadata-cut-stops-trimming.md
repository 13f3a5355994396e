# A log node without metadata keeps its shards, and no log is trimmed

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** A trim needs the leader to write to ZooKeeper, and nothing takes its leadership.
- **Test:** `metadata-cut-stops-trimming.sh` in `OpenBugTest`, expected to fail.
