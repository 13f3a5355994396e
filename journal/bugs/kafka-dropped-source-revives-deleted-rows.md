# The late batch of a dropped Debezium source revived deleted rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** A gateway that hung for 12 s appended 2,000 creates after a new source had applied their deletes.
- **Cause:** That of [the late append](kafka-dropped-source-writes-after-truncate.md). The new source has another stream name, so nothing deduplicated the batch.
- **Fix:** The same.
- **Cost:** None further.
- **Test:** `StreamFenceTest`. `KafkaFencingTest.aBatchThatDropCannotCompleteIsNotAppendedLater` runs the race on a cluster, but does not always hit it.
