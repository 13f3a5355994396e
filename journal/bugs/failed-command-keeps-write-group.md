# A failed session command kept the writes before it

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The message `INSERT ...; SAVEPOINT s` failed with `25P01`, and its row stayed. So did one with `CLOSE` of an unknown cursor.
- **Cause:** These commands ended the write group before they ran.
- **Fix:** Savepoint commands outside a block, and such a `CLOSE`, fail within the group.
- **Cost:** None.
- **Test:** `WriteGroupTest.failedSessionCommandDiscardsTheGroup`.
