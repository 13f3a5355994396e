# A retried rebuild with a unique key committed an empty table

- **Found by:** a tester, which is a model. It was a regression of [unique keys](rotation-duplicates-batch-after-lost-reply.md).
- **How it showed:** `DROP TABLE`, `CREATE TABLE` and an `INSERT` with a `sonmar-unique:` key were sent twice in a block. Both attempts committed, and the table was empty.
- **Cause:** The key belongs to no table, so the retry found all its parts, in the table that it dropped.
- **Fix:** A SQL statement fails with `0A000` if its unique key is registered for another table. The manual offers the prefix only for uploads.
- **Rejected:** Storing the rows again. After a rotation they would be in both tables, which the prefix is meant to prevent.
- **Cost:** One more lookup for such a statement. Without `BEGIN`, the refusal follows the committed DDL, like any failure of such a message.
- **Test:** `MessageRollbackTest.retriedRebuildWithAUniqueKeyKeepsItsTable`.
