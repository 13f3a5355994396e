# Halving a Kafka batch rejects a valid update of another key

- **Found by:** an independent tester, which is a model, in its check of the fix for a record that blocked its task.
- **How it showed:** A batch had a partial update of key 1, an update that made another row exceed 8 MiB, and then the row of key 1. The first update went to the error table too.
- **Cause:** `BatchBisector` commits the halves one by one, so the update does not meet the row that follows it. The same happens at any boundary between batches, which a user cannot choose.
- **Open:** No fix was tried. The write could name the oversized row, as it names an unordered update. Before the halving, that batch stopped the task.
- **Test:** `KafkaSourceTest.anOversizedUpdateRejectsNoOtherRecordOfItsBatch`, expected to fail.
