# A failed message keeps its `TRUNCATE`

- **Found by:** a tester, which is a model.
- **How it shows:** `TRUNCATE t; INSERT INTO t ...` in one message or pipeline leaves `t` empty if the `INSERT` fails. PostgreSQL rolls the message back.
- **Cause:** Outside a block, each DDL statement commits the write group and then itself.
- **Tried and undone:** In 42fd0c1f, DDL joined the write group, which committed like a block. A write that read a truncated table was previewed on an empty table, and evaluated again after the commit.
  Another tester, also a model, found the regressions below. Three lose data, which is worse than a failure that the client sees.

| Regression | Cause |
| --- | --- |
| A reload erased the rows that other sessions wrote during its load | The `TRUNCATE` took effect at the commit, and held no lock. A block [had this bug too](reload-erases-writes-made-during-its-load.md). |
| A rotation's copy missed rows | Writers reached the table until its rename committed. |
| A retried reload with two upserts left the table empty, and one with a `DELETE` revived rows | The preview hid that the write was a retry. The second evaluation followed the committed `TRUNCATE`. |
| A timeout in the second evaluation left the table empty | Both evaluations shared one `statement_timeout`. |
| `40001` after any change of the catalog, such as tiering | Each replay gave the `TRUNCATE` another version. |
| `40003` for a reload that ends with a query | The query reported previewed row counts. |
| `40001` or `42P07` for concurrent `IF NOT EXISTS` scripts | Each session had a draft of its own. |

- **Tried and not kept:** Patches for these, with a write lock that is renewed during the load. The tester's scripts passed, except for the retries, which were not run. But waiting writers hold the gateway's
  append window, so a long load could stall the writes to all tables, and concurrent reloads would wait for each other's locks.
- **Rejected:** Undoing committed DDL after the error: other sessions may have written meanwhile, and a crash would skip it. Truncating at the statement's log positions: a concurrent `UPDATE` would revive an old row.
- **Fix:** [One commit for the whole message](../transaction-semantics.md), with no second evaluation. Concurrent rows are kept, or the commit fails with `40001`.
- **Test:** `AtomicMessageTest.failedMessageOrPipelineLeavesNothing`. `ConcurrentMessageTest` and `TransactionRetryTest` guard against the regressions.
