# A refused retry advised a lossy `TRUNCATE`

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** The error asked for the remaining statements, whose `TRUNCATE` removed a row that had arrived after the copy.
- **Cause:** It considered only whether the write was complete.
- **Fix:** The error and the manual ask to copy newer rows with a new key first.
- **Cost:** None.
- **Test:** `DestructiveRetryTest.errorTellsWhetherTheWriteIsComplete`.
