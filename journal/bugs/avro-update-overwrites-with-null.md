# An Avro update overwrote each column whose optional field was null

- **Found by:** an independent tester, which is a model, from the code.
- **How it showed:** A record with `_op = 'update'` and one field set stored NULL in the columns of all other fields of its schema.
- **Cause:** An Avro record has every field of its schema, and it was read as a JSON object that names each of them.
- **Fix:** Such a record goes to the error table, as an empty value in a CSV or Arrow update is refused. Skipping the nulls would silently ignore a writer that means NULL.
- **Cost:** A partial update needs a schema with only its fields. To store NULL, send the whole row.
- **Test:** `KafkaSourceTest.anAvroUpdateWithANullIsRejected`.
