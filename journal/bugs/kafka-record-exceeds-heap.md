# One Kafka record ended every gateway

- **Found by:** a developer, which is a model, from the client's source. It was the open point of [large records](kafka-large-records-kill-gateways.md).
- **How it showed:** A record of 600 MB, which compression had shrunk to fit the broker's default limit, gave `OutOfMemoryError` on each gateway that took its task.
- **Cause:** The consumer allocates the size that a record or a response declares, before any of Sonmar's code sees it.
- **Fix:** `FetchInterceptor` sits between the consumer and its network client. It decompresses each batch as a stream, and replaces a record above 64 MiB by its
  prefixes and a marker, so that it goes to the error table. The limit is fixed, because a repeated batch must reject the same records on any gateway.
  A response above a quarter of the heap is not read, and the task shows an error.
- **Rejected:** The constructor that accepts a network client. It is meant for tests, and does not share that client's API versions, which the detection of a truncated
  partition needs. So the interceptor replaces two private fields, and every Kafka test fails if a new version renames them.
- **Later:** [Batches in the formats from before Kafka 0.11](old-kafka-batch-exceeds-heap.md) are bounded too.
- **Cost:** A compressed batch is decompressed twice. Not measured. A record above 64 MiB could load before if nearly all of it was ignored.
- **Test:** `KafkaMemoryTest.aRecordThatExceedsTheHeapIsRejected` and `anUncompressedBatchBeyondAQuarterOfTheHeapIsReported`; `RecordTruncatorTest`.
