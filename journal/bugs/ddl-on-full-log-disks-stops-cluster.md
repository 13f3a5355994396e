# DDL on full log disks stopped all reads for good

- **Found by:** an independent tester, which is a model.
- **How it showed:** With tiering down and the disks full, the 70th replacement of a view failed with `40003`, and every later query and trim waited for its barrier.
- **Cause:** A barrier carries its catalog change, and the log took it without a check of space, since the change had already committed.
- **Fix:** Each cut round reports whether the commit shard has only the half of its reserve that a trim needs. The catalog then refuses DDL with `53100` before it commits. Removals, withdrawals of access and empty versions still pass.
- **Rejected:** A barrier without its change would fit, but a restore from disks would silently lack that DDL. A request of its own would add a round trip to all DDL.
- **Wrong guess:** Keeping half of any reserve refused all DDL on a disk with a very large `log.min-free-size`, which `LogCapacityTest` caught. The part that DDL leaves is now at most 128 MiB and a file.
- **What remains:** The exempt changes have no bound of their own. By arithmetic, a few hundred thousand of them would take the rest of the default reserve.
- **Cost:** One more field in the reply of a cut round.
- **Test:** `FullDiskTest.cutRoundsReportTheSpaceBeforeBarriersTakeThatOfATrim` and `BackupTest.ddlLeavesTheLogRoomForTheBarrierOfABackup`.
