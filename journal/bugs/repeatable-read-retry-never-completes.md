# A half-written update in REPEATABLE READ never completed

- **Found by:** a tester, which is a model.
- **How it showed:** One concurrent change left an `UPDATE ... FROM` with a key at 192 of 200 rows, and every retry gave `40003`. It was a regression.
- **Cause:** A retry required its rows to be unchanged since the first attempt's cut, which could never hold again.
- **Fix:** A retry evaluates a changed row again, unless an earlier write of its transaction has read that table. In that case it fails with `0A000` before any append. Leaving the changed rows of a move in place was rejected: an incremented value would be counted in both tables.
- **Cost:** An interrupted move whose source row then changes needs a manual repair.
- **Test:** `RetryCutTest.repeatableReadRetryCompletesAChangedRow` and `interruptedMoveOfAChangedRowIsRefusedBeforeAnyWrite`.
