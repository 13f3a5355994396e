# The producer stored a batch twice after a lost reply and a rotation

- **Found by:** reading the code, by a model.
- **How it showed:** A proxy dropped the reply, and the table was rotated before the retry. The event was in both tables. After a swap that copies the table, it was twice in the new one.
- **Cause:** A key belongs to a table's ID, and the producer names its table by name.
- **Fix:** The producer's keys start with `sonmar-unique:`, and such a key belongs to no table. A retry therefore finds the stored parts, also of a dropped table. Missing parts go to the
  replacement if it divides the rows into the same parts, and otherwise fail with `55006`.
- **Other keys are unchanged.** A retry after a rotation, and a deliberate load of the same file under the same key into the replacement, are the same requests. The second is documented to store its rows.
  An HTTP client can use the prefix. In SQL it [does not follow a replaced table](unique-key-retry-empties-recreated-table.md).
- **Rejected:** A record of the key's table in the log costs an append for each batch. A lookup in all tables misses a dropped one.
- **Cost:** Registration format 5. If the replacement has other buckets, an interrupted batch stops the producer with `UNKNOWN`, even if no part was stored. A producer of cdba4a43 keeps the bug.
- **Test:** `EventProducerTest.aBatchThatIsRetriedAfterItsTableWasReplacedIsStoredOnce`, `IdempotencyKeyTest.interruptedUploadWithAUniqueKeyCompletesInTheReplacement`, `ReusedNameTest`.
