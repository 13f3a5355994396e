# A column swap put loaded Kafka records in the error table

- **Found by:** a tester, which is a model.
- **How it showed:** After swaps to a type that refuses the records' values, 35 records were in both the table and its error table.
- **Cause:** The second decoding of a partly stored batch also rejected the records of shards that had the batch.
- **Fix:** It leaves those records out.
- **Open:** `rejected_count` is stored before the append, and lacks the rejections of a second decoding. A fix needs a second update of the task's progress that a repeated batch applies once; none was tried.
  `KafkaSourceTest.rejectedCountIncludesTheRecordsThatAColumnSwapRejects` is expected to fail.
- **Cost:** Such a batch is decoded once more, record by record.
- **Test:** `KafkaSourceTest.columnSwapRejectsNoLoadedRecordOfAPendingBatch`.
