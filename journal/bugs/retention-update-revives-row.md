# `UPDATE` revived a row that retention had removed

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `sonmar.expire` removed a row between an `UPDATE` and its `COMMIT`, which stored the row again.
- **Cause:** Retention, like an import, changes keys without a log entry.
- **Fix:** The one [for imports](import-lost-update.md).
- **Cost:** The same.
- **Test:** `WriteReevaluationTest.conflictsWithRetention`.
