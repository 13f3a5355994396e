# A failed message kept its `DELETE`

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `DELETE ...; INSERT ... SELECT` without `BEGIN` failed with `23502`, and the rows were gone.
- **Cause:** `COPY`, `EXECUTE` and every write that scanned a table committed the earlier writes first.
- **Fix:** They join the group. `COPY` needs the earlier tags to be sent, so its group commits like a transaction block, with reported row counts.
- **A write that reads the group's tables** still committed the group first. It is now evaluated on the buffered rows, so its error refuses the whole message. Those rows are provisional: a copy of a
  counter could be stored although the counter's statement is then evaluated again. So the commit runs it again on the stored rows, and an error there is `40003`. Refusing it would break messages that work, and
  storing the first result would need `40001` on every contended counter. Such messages now cost two evaluations.
- **With a key,** a first attempt is evaluated in the same way, and a retry at its first attempt's cut.
- **Still open:** The group commits first before a write that reads hidden columns, which the log has yet to assign, and beyond the limits that bound the heap. It also commits between such a write and `COPY`:
  the row counts must be sent before `COPY` starts, and on a busy table the second evaluation would contradict them after all rows are stored.
- **Cost:** All writes of such a message count towards one `ingest.max-request-size`.
- **Test:** `WriteGroupTest.failedWriteDiscardsTheEarlierOnes` and `copyCommitsWithTheEarlierWrites`.
