# Transactions of multi-row `INSERT` statements deadlocked

- **Found by:** a tester, which is a model. The fix of [concurrent inserts](concurrent-inserts-kill-gateway.md) caused it.
- **How it showed:** Six transactions of 40 statements of 1.5 MB stopped for 2 minutes, and some failed with `53200`.
- **Cause:** A transaction keeps its `ingest.memory` between statements, and needs memory for its next message and text. The others held that memory while they
  waited for `ingest.memory`.
- **Fix:** A write waits for `ingest.memory` only while one request has left the shared pool. That request's session now overcommits the budgets for messages, texts and
  parameters instead of waiting, so it always reaches its commit. Its bytes still count against later requests.
- **Rejected:** Letting every session with buffered writes overcommit, which bounds nothing.
- **Cost:** Each of those budgets may be exceeded by one statement.
- **Test:** `LargeStatementWaitTest.transactionContinuesWhileAnotherWriteWaitsForIt`; `MemoryTreeTest`.
