# A read at a token hid the writes since a block's `TRUNCATE`

- **Found by:** a tester, which is a model, in its check of [the guard of exports](truncate-after-export-at-token-loses-rows.md).
- **How it showed:** After `BEGIN; TRUNCATE t`, another session's insert, a read of `t` at a token and a load, the commit succeeded and removed the row.
- **Cause:** `TableRemovals` preferred a table's read to its removal, although a read at a token can follow the removal.
- **Fix:** The earlier of the two counts.
- **Test:** `TokenExportTest.exportHidesNoWriteSinceTheRemoval`.
