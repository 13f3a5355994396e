# A failed message kept its `DELETE`

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `DELETE ...; INSERT ... SELECT` without `BEGIN` failed with `23502`, and the rows were gone.
- **Cause:** `COPY`, `EXECUTE` and every write that scanned a table committed the earlier writes first.
- **Fix:** They join the group. `COPY` needs the earlier tags to be sent, so its group commits like a transaction block, with reported row counts.
- **Still open:** A write that scans a table which the group has written commits the group first, as a query does. Refusing it would break messages that work, and the buffered
  rows are provisional: a copy of a counter could be stored although the counter's statement is then evaluated again.
- **Cost:** All writes of such a message count towards one `ingest.max-request-size`.
- **Test:** `WriteGroupTest.failedWriteDiscardsTheEarlierOnes` and `copyCommitsWithTheEarlierWrites`.
