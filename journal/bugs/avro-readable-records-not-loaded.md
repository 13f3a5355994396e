# An Avro source stalled on a hyphen in a namespace, and rejected exact values

- **Found by:** an independent tester, which is a model.
- **How it showed:** The namespace `com.my-shop` stopped the task. An ignored field of the type `duration` rejected each record. A decimal 0 and a `double` of 10,000,000 did not load into `bigint`.
- **Cause:** Avro 1.12 validates names, and an unusable schema counted as a failure of the registry. The converter rejected values before their column was known, and wrote exponents.
- **Fix:** Names are not validated. A schema never changes, so an invalid or unsupported one rejects its records, with the parser's reason. The converter writes each valid value, and leaves
  its rejection to the column. `duration` and `big-decimal` load, and whole numbers are written with their exact digits.
- **Cost:** A topic whose schemas all have references now fills the error table, where its task used to wait.
- **Test:** `KafkaSourceTest.validAvroValuesLoadAndAnUnusableSchemaRejectsItsRecords`.
