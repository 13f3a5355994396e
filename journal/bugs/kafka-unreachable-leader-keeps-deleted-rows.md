# An unreachable partition leader showed as lag 0

- **Found by:** an independent tester, which is a model.
- **How it showed:** With one of three brokers unreachable, `lag` stayed 0 without an error. Afterwards the source accepted the gap of an expired tombstone, and kept the row.
- **Cause:** `Consumer.currentLag` is the value of the last successful fetch. `CompactionGuard` took its 0 as proof that the topic was read up to now.
- **Fix:** `PartitionEnds` asks the leaders for their high watermarks every 2 s. The guard advances only to the time of a request whose reply the task has caught up with. Without a reply, `lag` is NULL, and after 10 s there is an `error`.
- **Rejected:** Failing the task would stop its other partitions.
- **Cost:** One more request for each task every 2 s.
- **Test:** `KafkaReportingTest.aPartitionWithoutALeaderIsAnErrorAndHasNoLag`.
