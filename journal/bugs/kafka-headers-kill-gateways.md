# The headers of one Kafka record ended every gateway

- **Found by:** a developer, which is a model, from the client's source.
- **How it showed:** A record with 12 million empty headers, which compresses to a few kilobytes, gave `OutOfMemoryError` on the gateway that took its task.
- **Cause:** The record is within [the limit of 64 MiB](kafka-record-exceeds-heap.md), but the consumer allocates several objects for each header of two bytes.
  The sizes of polls and batches omitted those objects too.
- **Fix:** `RecordTruncator` removes a record's headers if they would take more than 8 KiB of heap. No source reads headers, so the record loads as before.
  Each remaining header counts with its objects.
- **Cost:** Uncompressed batches are now inspected too, and a batch with such a record is compressed again. Not measured.
- **Test:** `KafkaMemoryTest.aRecordWithMillionsOfEmptyHeadersLoads`; `RecordTruncatorTest.removesOnlyLargeHeaders`.
