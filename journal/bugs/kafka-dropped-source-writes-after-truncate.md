# A dropped Kafka source appended a batch after a later `TRUNCATE`

- **Found by:** an independent tester, which is a model.
- **How it showed:** `DROP KAFKA SOURCE`, `TRUNCATE` and a new source gave 405,500 rows for 400,000 records.
- **Cause:** A shard refused the late batch for its stale catalog version, and the gateway resent it with the new version, without looking for the source in it.
- **Fix:** Each part is sent only with a catalog version that has its source. `DROP` returns after its barrier, so the shards refuse every older version. Before that, `DROP` pauses the source and completes its batches.
- **Rejected:** Comparing the table's `truncateVersion` misses a late batch without a `TRUNCATE`. Waiting for the task's gateway never ends if it hangs.
- **Cost:** `DROP` makes two catalog versions, and may read one batch for each task from Kafka.
- **Test:** `StreamFenceTest`. `KafkaFencingTest.aBatchThatDropCannotCompleteIsNotAppendedLater` runs the race on a cluster, but does not always hit it.
