# A partly stored write escaped the guard of reused names

- **Found by:** a tester, which is a model. These are four bugs with one cause.
- **How it showed:**
  - The rest of an acknowledged upload arrived in a rotated table after its copy.
  - The retry of an upload that a column swap had refused filled the former column.
  - After a rebuild that dropped the former table, the gateway asked for a retry, which stored rows twice.
  - A rotation of two tables failed a transaction between them, and its retry stored the first table's rows twice.
- **Cause:** A started write was exempt from `ReusedNameGuard`. The choice between `40003` and `55006` considered only the refused write's table, and only if that was renamed under a lock.
- **Fix:** No part is stored in a replaced table. Any failure of a partly stored transaction is `55006` if a table with a key and a stored part is replaced, by a rename or a drop, or if a column swap has refused a write with a key.
  A retry fills no former column that the swap has read. A [unique key](rotation-duplicates-batch-after-lost-reply.md) gets `40003` instead, and its retry stores the rest under the current names, so the Java producer continues.
- **Open:** A write that another fault interrupts before a swap that reads nothing is still retried with its first attempt's columns, which is how a key outlasts `ALTER TABLE`. An earlier backfill lacks those rows.
  The gateway cannot tell that swap from a column that is renamed to be kept.
- **Unchanged:** An unwritten upload with an ordinary key gets 404 and `42P01` if its table is dropped and replaced meanwhile, although the name always denoted a table. No promise covers that:
  the error is explicit, nothing is stored, and the same request then succeeds. A unique key gets `40001`, so the Java producer continues.
- **Cost:** A write that a rotation overtakes stays partial, with `55006`, or `40003` if it has no key. A producer of cdba4a43 stops then.
- **Test:** `ReusedNameTest`. Its two tests that required completion in the renamed table now require `55006`. `AlteredRetryTest.retryAfterASwapAndItsBackfillFillsTheNewColumn` is expected to fail.
