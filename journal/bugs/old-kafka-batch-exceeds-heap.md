# A compressed Kafka batch of an old format was not bounded

- **Found by:** a developer, which is a model, as the open point of [oversized records](kafka-record-exceeds-heap.md).
- **How it showed:** Only in the code: a record above 64 MiB reached the consumer whole. It was not run against a broker, since Kafka 4 accepts no such batches, and only serves stored ones.
- **Cause:** `RecordTruncator` inspected only the format of Kafka 0.11 and later.
- **Fix:** `LegacyBatchConverter` rewrites each compressed batch of versions 0 and 1 in the current format, one record at a time, and truncates by the same rule.
- **Cost:** Such a batch is decompressed three times and compressed once; not measured.
- **Test:** `RecordTruncatorTest.truncatesRecordsInCompressedBatchesOfOldFormats`.
