# A re-evaluated transfer debited more than it credited

- **Found by:** a tester, which is a model.
- **How it showed:** A statement that moved all balances to one row lost a concurrent deposit.
- **Cause:** Each scan was judged alone. The debit's scan read the new row, and the credit's `sum` the old one.
- **Fix:** The table's other scans read the new row only if all of them read just the target's key, which is a serial order. Otherwise all stay at the cut, as in PostgreSQL.
- **Cost:** A self-join on the key no longer sees a concurrent change if the statement also has a shared scan, such as `(SELECT count(*) FROM t)`.
- **Test:** `ReevaluatedScanTest.updateReadsSharedResultsAtItsCut` and `upsertReadsSharedResultsAtItsCut`.
