# An interrupted load cannot complete after its column is copied and dropped

- **Found by:** reading the code, by a model. It is open.
- **How it shows:** A load with a key is interrupted. Another transaction copies the table and drops a column. Every retry gives `0A000`.
- **Cause:** The missing rows have values for that column, and the copy has committed without them.
- **No retry can complete it.** If the load precedes the migration, the copy must have its values, and a committed query cannot be amended: it may be a sum, or have gone to a client.
  If the load follows the migration, it names a column that does not exist, which PostgreSQL refuses too. An acknowledgement would fit neither order, and would confirm values that are stored nowhere.
- **The migration cannot prevent it.** It could wait for registered loads, but only their client has the missing rows. A client that never returns would block `DROP COLUMN` for the key's 65 minutes.
  Storing all rows with the registration would remove that dependency, and write each load twice. Neither was built.
- **Test:** `DestructiveRetryTest.retryCompletesALoadAfterItsColumnIsCopiedAndDropped` is expected to fail.
