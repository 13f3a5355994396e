# A paused Kafka source never completed a partial batch

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a gateway's crash and a pause, `batch_pending` stayed true. The offsets covered 267,000 records, and the table had 265,864.
- **Cause:** Only a running task repeated a pending batch, and a paused source had no gateway. A pause during the retry delay had the same effect.
- **Fix:** The statement itself repeats the pending batches. A paused task also keeps a gateway, which retries until its batch is complete. A task that fails after a successful append now clears the pending batch.
- **What remains:** `DROP` only warns of a batch that it cannot read, because a source whose topic is gone must be removable.
- **Cost:** A pause may read Kafka. If it cannot, it fails with `40003`, although the source is paused.
- **Test:** `KafkaFencingTest.aPauseCompletesTheBatchOfAGatewayThatHangs`, `KafkaReportingTest.aPauseFailsAndADropWarnsIfTheLastBatchCannotBeRead`.
