# A refused retry left its target truncated

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of a message that began with `TRUNCATE` gave `0A000`, and left both source and target empty.
- **Cause:** The refusal followed the commit of that `TRUNCATE`.
- **Fix:** [The retry is refused](../transaction-retries.md#destructive-retries) before its first statement.
- **Cost:** A message with destructive DDL looks up each of its keys first.
- **Test:** `DestructiveRetryTest.refusedRetryChangesNothing`.
