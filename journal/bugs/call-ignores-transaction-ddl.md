# `CALL` ignored its transaction's DDL

- **Found by:** a tester, which is a model.
- **How it showed:** `sonmar.expire` after `ALTER TABLE ... SET (retention = ...)` in one block removed rows under the old retention, and `pause_tiering` after a swap of names paused the other table.
- **Cause:** The procedure resolved its table in the committed catalog, and runs at once.
- **Fix:** It resolves the name as the transaction sees it, and is refused with `0A000` if the transaction has created or altered that table.
- **Cost:** Such a call needs a `COMMIT` first.
- **Test:** `SchemaCommitTest.refusesAProcedureOnATableThatTheTransactionHasAltered`.
