# A full metadata disk kept the cluster from starting if it was the newest

- **Found by:** a model, as the remainder of [an earlier fix](full-metadata-disk-blocks-restart.md).
- **How it showed:** After a restart of all metadata nodes, no quorum formed until that disk had space.
- **Cause:** Its last transaction may have been acknowledged together with a disk that has since been replaced by an old copy, so the other two must not start without it.
  ZooKeeper passes a history on only from a running peer, which has to write.
- **Fix:** The newest of the waiting servers downloads that database, verifies that it has the reported epoch and zxid, and replaces its own. It keeps its accepted epoch.
- **Cost:** One copy of the database before such a start. The replaced one stays in `damaged/`.
- **Test:** `EnsembleRecoveryTest.twoServersRestartWhileTheThirdDiskIsUnwritable`, in which only the full disk has a committed write; `RestartGuardTest`.
