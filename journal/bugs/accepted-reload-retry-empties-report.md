# An accepted reload was refused after its `TRUNCATE`

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of two reloads and a stored refresh time gave `0A000`, and left a table empty.
- **Cause:** `MessageRetryCheck` accepted messages that a later check refuses, and did not see `set_config`.
- **Fix:** It refuses a reload whose source the message truncates, or beside an insert that may advance a watermark. It reads literal keys of `set_config`.
- **Cost:** Some harmless retries are refused too.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing`.
