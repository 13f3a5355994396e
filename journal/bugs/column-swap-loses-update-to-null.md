# An update to NULL was lost in a swap of its column

- **Found by:** a tester, which is a model.
- **How it showed:** `UPDATE users SET email = NULL` committed after another session had swapped a copy of `email` in, and `email` kept its value.
- **Cause:** `ReusedNameGuard` refused only a non-NULL value of a replaced column.
- **Fix:** It refuses a write that depends on stored rows for any replaced column.
- **Cost:** Such a write gets `40001` even if it does not use that column.
- **Test:** `RenameCommitTest.refusesALateUpdateOfAReplacedColumnToNull`.
