# A restore took a rehearsal's data

- **Found by:** the tester who checked this release's change, which is a model.
- **How it showed:** The cluster was down during a rehearsal, and its real restore then had the rehearsal's 10 rows in place of 1,000.
- **Cause:** A log without a heartbeat since a restore from it counted as replaced, which is also true of one that is merely stopped.
- **Fix:** Nothing in the bucket tells a rehearsal from a real restore, so `restore` asks for `--log-id` whenever several logs have run.
- **Cost:** Until `sonmar reclaim`, a second restore without log disks needs `--log-id`.
- **Test:** `StoreOwnershipTest.restoreDoesNotTakeARehearsalForTheSuccessorOfAStoppedCluster`.
