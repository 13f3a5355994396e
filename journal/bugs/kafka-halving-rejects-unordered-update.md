# Halving a Kafka batch rejected a valid update of another key

- **Found by:** an independent tester, which is a model, in its check of the fix for a record that blocked its task.
- **How it showed:** A batch had a partial update of key 1, an update that made another row exceed 8 MiB, and then the row of key 1. The first update went to the error table too.
- **Cause:** The write did not tell which update was too large, so `BatchBisector` committed the halves one by one, and the first update did not meet the row that follows it.
- **Fix:** `RowLoad` names the update that takes its row beyond the limit, as it names an unordered one, and `BatchCommit` commits the rest of the batch together. An HTTP error now has that update's row number.
  A Debezium batch is still halved, since its events are in order. So is a batch that exceeds the write memory; its halves are batches like any other.
- **Cost:** One size estimate for each key with a partial update; not measured. A batch is evaluated again for each oversized update.
- **Test:** `KafkaSourceTest.anOversizedUpdateRejectsNoOtherRecordOfItsBatch`.
