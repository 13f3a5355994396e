# A message that inserted large rows and then read their table ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** `INSERT` of 20,000 rows of 9.6 kB and `INSERT ... SELECT sum(length(body))` in one message gave `OutOfMemoryError` on a heap of 538 MB.
- **Cause:** The second statement's preview decompressed and copied all buffered rows, which were bounded by their number alone.
- **Fix:** `OverlaidScan` streams the buffered parts. It was written for [failed messages](failed-message-keeps-delete.md).
- **Cost:** The parts are decompressed for each read. Not measured.
- **Test:** `WriteHeapTest.readsLargeRowsThatItsMessageHasInserted`.
