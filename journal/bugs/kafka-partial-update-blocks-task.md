# A partial update of a large row blocked a Kafka task permanently

- **Found by:** an independent tester, which is a model.
- **How it showed:** An update of 950 kB of a row of 7.5 MB failed at each retry, with an `error` that named no offset, and no later record loaded. So did 600 valid updates of rows of 1 MB,
  which together exceeded the memory of one write. A task that only got `40001` showed no `error` at all.
- **Cause:** A batch is sized and validated by its records, but the stored rows join it only during the commit. Each failure of a commit counted as transient.
- **Fix:** After `54000` or an error of class 22 or 23, `BatchBisector` halves the task's batches, and refuses a record whose commit fails alone. `53200` only halves them. The limit doubles
  again after the failed records. `StallDetector` reports the failures that are retried at once, if the offsets have not changed for 10 seconds.
- **Rejected:** Splitting the batch inside its commit. The progress of a part includes Debezium's snapshot and column state, which only the reader can compute.
- **Cost:** Each halving starts a new attempt with new Kafka clients: up to 16 for the first such record of a batch. Batches that commit pay nothing.
- **Test:** `KafkaSourceTest.anUpdateThatExceedsTheRowLimitIsRejectedAlone`, `BatchBisectorTest`, `StallDetectorTest`.
