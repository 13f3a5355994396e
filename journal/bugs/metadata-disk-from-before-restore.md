# One metadata disk from before a restore rolled the cluster back

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a restart, everything since the restore was gone, and the two current disks were overwritten.
- **Cause:** A restore starts a new ensemble at epoch 1, and the guard took the highest epoch for the newest disk. The log disks still belonged to the old log too.
- **Fix:** Servers compare the creation time of `/sonmar`, which identifies an ensemble. A new identity file was rejected: existing disks lack it, and it could be separated from its database.
  The disk of a minority counts as damaged, and is kept in `foreign-*`. Without a majority no server starts. A log disk belongs to both logs only until it has served one.
- **Cost:** None.
- **Test:** `EnsembleDivergenceTest.diskOfAnEarlierEnsembleDoesNotReplaceTheCurrentOne`, `RestartGuardTest.diskOfAnotherEnsembleStartsOnlyAfterTheOtherTwo`, `RestoredDiskIdentityTest`.
