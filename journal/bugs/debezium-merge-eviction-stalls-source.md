# A Debezium source nearly stopped after its topic had grown

- **Found by:** the tester who checked [the merge's memory limit](debezium-large-records-kill-gateway.md), which is a model. No release has the bug.
- **How it showed:** After growth from 1 to 24 partitions, a backlog loaded at 225 events/s, with a NULL `lag`.
- **Cause:** The consumer kept the limits of one partition, so the queues exceeded the merge's limit. The merge dropped a whole queue, and fetched it again for a few records.
- **Fix:** The reader opens a new consumer when the topic grows. The merge truncates a queue to its share. A rewound partition's lag comes from its high watermark.
- **Cost:** Records are still fetched more than once if two of every partition exceed 32 MiB. 2,000 events of 500 kB in 128 partitions took 26 s, and about 5 s without a limit.
  With 2% events of 4 MB in 12 partitions, truncation takes 10 s where dropping took 25 s (one run each, on a shared machine).
- **Test:** `KafkaMemoryTest.aDebeziumBacklogLoadsAfterItsTopicHasGrown`.
