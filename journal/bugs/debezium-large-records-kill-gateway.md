# Large Debezium records ended the gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** `OutOfMemoryError` with rows of 6 MB in 128 partitions, and with one event whose float array had 50 MB.
- **Cause:** The merge held a decompressed record of every partition, and the consumer held the next one of each paused partition. An event's JSON tree takes 15 times the bytes of its short numbers.
- **Fix:** Beyond 8 batch sizes, the merge drops its largest queues and the consumer's buffers for them. It keeps the next timestamp, and fetches the partition again once that is the earliest.
  `RangeReader` frees a partition at the end of its range. An event whose tree would exceed 256 MiB is rejected with `54000`.
- **Cost:** Evicted records are fetched twice or more; not measured. An event with over 4 million values could load before, on a large heap, if their column was ignored.
- **Test:** `KafkaMemoryTest.largeDebeziumRecordsOfManyPartitionsLoadInOrder` and `aDebeziumEventWithTooManyValuesIsRejected`.
