# A restart erased the leader epoch of an idle partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** After an unclean election, a task resumed by itself and skipped 100 of 150 new records.
- **Cause:** The first reply of a fetch session also lists partitions without records, with no epoch. The task stored that position.
- **Fix:** A position is replaced only by a higher offset. A stored offset without an epoch gets the current one when its task starts.
- **Cost:** None.
- **Test:** `KafkaReportingTest.aRestartKeepsTheLeaderEpochOfAnIdlePartition`.
