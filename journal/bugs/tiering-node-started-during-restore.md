# A tiering node that started as a restore ended kept the wrong cluster ID

- **Found by:** an independent tester, which is a model.
- **How it showed:** It offloaded and trimmed the log under a prefix that no other node read, so queries failed for good.
- **Cause:** A node read the constants before its role started and registered afterwards, and a restore saw only registered nodes. Gateways, workers and scanners had the same interval.
- **Fix:** Each of them [joins](log-node-started-during-restore.md) before its role starts, in a transaction that checks the version of the constants.
- **Cost:** Two reads in ZooKeeper for each session, and an ephemeral node while the log has no record yet.
- **Test:** `RestoreExclusionTest.restoreIsRefusedWhileAnUnregisteredNodeHasJoined`, `nodeThatStartsDuringARestoreWaitsAndAdoptsItsConstants`.
