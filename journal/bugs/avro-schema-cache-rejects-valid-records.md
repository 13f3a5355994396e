# An Avro source rejected valid records when its schema cache was cleared

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 300 schemas of 100 KB and late partial updates, 94,709 of 600,000 valid records went to the error table with "the registry has no schema", and `rejected_count` omitted them.
- **Cause:** A batch with a refused update is decoded again on the commit thread. It read the registry's cache itself, which the task's thread cleared for the next batch.
- **Fix:** Each batch has an immutable map of its own schemas, so both decodings are equal.
- **Cost:** One small map for each batch.
- **Test:** `SchemaRegistryTest`.
