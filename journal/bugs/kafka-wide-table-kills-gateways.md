# A Kafka source into a wide table ended every gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** Records of 80 bytes into 800 columns gave `OutOfMemoryError` on both gateways, and again when each repeated the batch.
- **Cause:** A batch was limited by its Kafka bytes, but a decoded row takes 9 bytes a column: 236 MB for a batch, outside `ingest.memory`.
- **Fix:** A batch's record count follows from the column count, and it reserves `ingest.memory` before it is decoded. A batch whose values expand is halved until it fits; every row reader now counts the stored size of `jsonb`, whose exponents may add at most 16 Mi digits. An oversized batch that an earlier version stored is appended in slices, to the shards that lack it. A probe with a stale catalog version finds those without writing.
- **Cost:** A wide table has more batches, and so more metadata writes.
- **Test:** `KafkaMemoryTest`, `JsonLinesReaderTest.boundsJsonbValuesThatExpand`.
