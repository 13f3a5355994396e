# One full metadata disk kept the cluster from starting

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a kill of all nodes, no quorum formed.
- **Cause:** `RestartGuard` lets only the two newest waiting servers start, and chose the one that waited for a writable disk. On a full tmpfs the server exited, probably in the mapped read of a sparse log file.
- **Fix:** Such a server reports `UNWRITABLE`, and is not chosen. A chosen server announces its start and reads the statuses again, so a disk that is freed meanwhile
  cannot make a third voter. Log files are read as streams.
- **Cost:** One more round of status requests for each start. If the unwritable disk is newer than both others, [one of them copies it](newest-metadata-disk-full-blocks-restart.md).
- **Test:** `EnsembleRecoveryTest.twoServersRestartWhileTheThirdDiskIsUnwritable`, `RestartGuardTest`.
