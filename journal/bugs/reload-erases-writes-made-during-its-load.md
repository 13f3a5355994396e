# A reload inside `BEGIN` removed the rows that others wrote during it

- **Found by:** a tester, which is a model. cdba4a43 has it too.
- **How it showed:** Another session inserted a row between a block's `TRUNCATE` and its `COMMIT`. Both succeeded, and the row was gone. In PostgreSQL the writer waits.
- **Is it a loss?** With nothing after the `TRUNCATE`, no: the outcome is that of the write followed by the block. With a load, yes. A writer that stores each row in a source and then in the target keeps it in
  every serial order, but the load read the source before the row and the `TRUNCATE` took effect after it. A client that reads its `COPY` input after the `TRUNCATE` is in the same position.
- **Cause:** The commit guarded only the tables that the transaction had read. `DROP TABLE` with a replacement had the same gap.
- **Fix:** `TableRemovals` records the cut of each such statement. Once the block reads any table, or loads the table or a new or renamed one, the statement counts as a read, and `CopiedTableGuard`
  locks and checks the table before anything visible changes. The cut is not pinned. If it has expired, the table's log version and archive pointer can still prove that nothing was written.
- **Rejected:** Guarding every `TRUNCATE` in a block: drivers open blocks implicitly, and a lone one would never succeed beside ingestion. Pinning the cut: an idle transaction must not delay expiry.
  Making writers wait, and truncating at the statement's positions, [failed before](failed-message-keeps-truncate.md).
- **Cost:** One more catalog change and barrier per reload, and a scan of the log since the statement. The reload fails with `40001` for as long as others keep writing to the table.
  A block that outlasts `cut.retention` can fail without a writer: after a log failover, a write to a table with the same version slot, or tiering of a table that has imports.
- **Test:** `ConcurrentMessageTest.blockReplacesRowsOnlyWithoutAConcurrentWrite` and its neighbours; `CopiedTableGuardTest` for an expired cut.
