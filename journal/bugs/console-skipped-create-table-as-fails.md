# In the console, a skipped `CREATE TABLE IF NOT EXISTS ... AS` failed

- **Found by:** an independent tester, which is a model.
- **How it showed:** `55000` about the console's own idempotency key, if the name was a view or a table that the role cannot write to.
- **Cause:** `KeyedCommand` records the key of DDL, but the session had it too, and tried to record it with the table.
- **Fix:** The session of such a statement has no key.
- **Cost:** None.
- **Test:** `HttpApiTest.runsOneSendOfDdlOrCallOnce`.
