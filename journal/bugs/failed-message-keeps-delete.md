# A failed message kept its `DELETE`

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `DELETE ...; INSERT ... SELECT` without `BEGIN` failed with `23502`, and the rows were gone.
- **Cause:** `COPY`, `EXECUTE` and every write that scanned a table committed the earlier writes first.
- **Fix:** They join the group. `COPY` needs the earlier tags to be sent, so its group commits like a transaction block, with reported row counts.
- **A write that reads the group's tables** still committed the group first. It is now evaluated on the buffered rows, so its error refuses the whole message. Those rows are provisional: a copy of a
  counter could be stored although the counter's statement is then evaluated again. So the commit runs it again on the stored rows, and an error there is `40003`. Refusing it would break messages that work, and
  storing the first result would need `40001` on every contended counter. Such messages now cost two evaluations.
- **With a key,** a first attempt is evaluated in the same way, and a retry at its first attempt's cut.
- **Writes that still ended the group:** those that read hidden columns, followed 100,000 rows, or came as `COPY` or as the 10,000th after a write that reads the group's tables.
  `OverlaidScan` now streams the buffered parts, so its operators spill, and estimates `_offset` for the first evaluation. `RetainedCommand` counts deferred plans towards the request's size,
  and keeps a compressed copy of the input of `COPY`. A tester found that a `DELETE` with a subquery was then refused if its target read `_offset`; that scan is overlaid too
  (`MessageRetryTest.deleteComparesTheOffsetsOfItsMessagesRows`).
- **Cost:** All writes of such a message count towards one `ingest.max-request-size`. Row counts are sent before `COPY` starts, so the message ends in `40003` if a second
  evaluation contradicts one, as on a busy table or with a random filter. An `EXECUTE` whose argument reads a table of the group gives `0A000`; PostgreSQL refuses every subquery there.
- **Test:** `WriteGroupTest`, such as `failedWriteDiscardsTheEarlierOnes`, `failedMessageKeepsNoWriteWhoseOffsetsItRead` and `copyCommitsWithAnEarlierWriteThatReadsTheGroupsRows`.
