# `REVOKE` could not name a dropped table's column that the new table lacks

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a rebuild of a table without `phone`, `REVOKE SELECT (phone)` failed with `42703`, and the user still read that column at a saved cut.
- **Cause:** The names were checked against the columns of the existing table and its dropped columns, but not against those of the dropped tables of its name.
- **Fix:** The check accepts those too. Their IDs apply only to the dropped table, since the new one can use the same IDs.
- **Cost:** None known.
- **Test:** `WithdrawnAccessTest.withdrawsAccessToAReplacedObject`.
