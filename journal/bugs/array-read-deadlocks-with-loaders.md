# Large reads deadlocked with loaders

- **Found by:** a tester, which is a model. The fix of [bound parameters](bound-parameters-kill-gateway.md) caused it.
- **How it showed:** Eight programs each read with `= ANY($1)` of 60,000 elements on one connection, and inserted in a transaction on another. All stopped for
  2 minutes, and four failed with `53200`.
- **Cause:** A write holds memory for its message, text and parameters while it waits for the `ingest.memory` of another transaction. That transaction's client was
  waiting for a read, which was queued behind the write. An idle transaction blocked large reads likewise.
- **Fix:** While a write waits for `ingest.memory`, each of those budgets has a reserve for reads: half its size, or one larger read. `ReadDetector` recognizes a read
  by the keywords of its text, of a message's first 1 to 16 KiB, or of an HTTP body's first 64 KiB.
- **Rejected:** Moving waiting writes to a second budget, or admitting any statement to the reserve. Enough writes fill either.
- **Later:** `EXECUTE` is a read if its prepared statement is.
- **What remains:** `EXECUTE` of a quoted name, and a read with an unquoted name such as `merge`, count as writes and still wait. A write whose keyword follows a query longer than the
  inspected prefix can occupy the reserve for messages.
- **Cost:** The heap of the reserves, while writes wait.
- **Test:** `LargeStatementWaitTest.readProceedsWhileWritesWaitForAnIdleTransaction`; `ReadDetectorTest`.
