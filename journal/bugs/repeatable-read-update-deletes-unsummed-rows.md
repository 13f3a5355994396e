# A `REPEATABLE READ` message changed rows that it had not read

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** Without `BEGIN`, an `UPDATE` summed a table into one row, and a later `DELETE` or `UPDATE` reset the others. Beside a writer, 200 of 454 rows were removed without being summed.
- **Cause:** The second write read a later cut, and [the guard](repeatable-read-ignored-without-begin.md) knew neither an `UPDATE`'s read of its own table, nor any write but a `DELETE` after a query.
- **Fix:** Every such write checks in the log that no other session has changed its table since the message first read it. A write that is evaluated twice is checked both times.
- **Cost:** Beside a writer the message fails with `40001`, or with `40003` once it has stored a write. PostgreSQL would succeed, as does `BEGIN`.
- **Test:** `MessageIsolationTest`.
