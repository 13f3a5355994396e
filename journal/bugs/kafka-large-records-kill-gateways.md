# Large, compressible Kafka records ended every gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** A backlog of LZ4-compressed records of 930 KB gave `OutOfMemoryError` on both gateways, also after a restart.
- **Cause:** Kafka's fetch limits count compressed bytes, and one poll returned 500 decompressed records.
- **Fix:** `BoundedConsumer` ends a poll at a number of decompressed bytes. Its deserializer throws, on which the client returns the records so far and keeps the rest. The tasks of a gateway share a fixed part of its heap for these buffers.
- **Rejected:** `max.poll.records=1` makes a poll for each record. Seeking back decompresses each fetch many times.
- **What remains:** The client decompresses one record whole, which is [a bug of its own](kafka-record-exceeds-heap.md).
- **Cost:** Smaller batches on a gateway with many tasks and a small heap.
- **Test:** `KafkaMemoryTest.aBacklogOfLargeCompressibleRecordsLoads`.
