# A retried move dropped a column of a replaced source

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The retry of a copy with a key and `DROP COLUMN` removed the values of a new table with the name of its source. A message that began with `TRUNCATE` of the target was refused, and left that empty.
- **Cause:** Replaced sources had a check of their own, only for `TRUNCATE` and `DROP TABLE`. A refusal discarded the whole write group, with the reload.
- **Fix:** One check covers all three statements. A refused group still stores its first write if that is a retry after a `TRUNCATE` by the session.
- **Cost:** None measured.
- **Test:** `DestructiveCommitTest.retryKeepsAColumnOfAReplacedSource` and `refusedRetryReloadsTheTableThatItsMessageTruncated`.
