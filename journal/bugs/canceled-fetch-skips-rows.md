# A cursor skipped the rows of a canceled `FETCH`

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `statement_timeout` ended a `FETCH`, the next one continued thousands of rows later.
- **Cause:** The cursor closed itself only if its own stream threw. A cancellation is thrown by the code that sends the rows.
- **Fix:** A cursor records that a `FETCH` has not reached its end, and any error of the session closes such cursors. The next `FETCH` gets `34000`.
- **Cost:** None.
- **Test:** `CompleteResultTest.cursorSkipsNoRowOfACanceledFetch`.
