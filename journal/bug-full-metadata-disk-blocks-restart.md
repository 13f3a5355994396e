# One full metadata disk keeps the cluster from starting

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** `RestartGuard` lets only the two newest waiting servers start, and chooses the one that waits for a writable disk.
- **Test:** `full-metadata-disk-blocks-restart.sh` in `OpenBugTest`, expected to fail.
