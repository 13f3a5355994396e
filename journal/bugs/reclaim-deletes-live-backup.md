# `reclaim` on a rehearsal deleted the real cluster's backup

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** While the real cluster's tiering nodes were down, `reclaim` succeeded.
- **Cause:** It took a missing heartbeat as proof that a log had ended.
- **Fix:** A restore records whether it took over enough of the earlier log's disks to lose nothing, which ends that log. Otherwise `reclaim` refuses until
  `--lost-log-id` names the log: the bucket cannot tell a stopped cluster from a lost one.
- **Cost:** One more option after a restore with data loss, and the stored field `isSuperseded`.
- **Test:** `StoreOwnershipTest.rehearsalDoesNotReclaimTheObjectsOfAClusterWithoutHeartbeats`.
