# Bound parameters ended the gateway

- **Found by:** a developer, which is a model. It was the open point of [prepared statements](prepared-statements-kill-gateway.md).
- **How it showed:** 90 sessions with a parameter of 5 MB each gave `OutOfMemoryError` in a heap of 400 MB. So did 40 concurrent queries with
  `= ANY` of 300,000 integers, with `--heap 5GiB`.
- **Cause:** A message's reservation ended with the message. Portals, cursors and unbound statements kept its contents outside any budget, and a portal did so
  until its transaction ended. An array takes up to 50 times its text while it is parsed, and more in a plan.
- **Fix:**
  - A large Bind waits for its part of an eighth of the heap before it is read, and keeps that until its last row (`PortalMemory`). A finished portal drops its parameters.
  - What a client can hold indefinitely reserves from a quarter of the heap without waiting: suspended or named portals, cursors and unbound statements.
  - A portal shares its statement's reservation, because it can outlive the statement.
  - An array reserves memory while it is parsed, and like an `IN` list while its statement runs. It has at most one element for each 256 bytes of heap.
- **Rejected:** One budget for which every session waits. An idle client would block the others, and a batch could [deadlock](parallel-insert-transactions-deadlock.md).
- **What remains:** Each connection may hold an unnamed statement and portal of 64 KiB outside the budgets.
- **Cost:** Fewer statements with large parameters run at once. Once the quarter is full, further ones fail with `53200`. With `--heap 5GiB`, 60 to 150 concurrent
  psycopg and asyncpg sessions with values of 2 to 5 MB succeeded, also in pipelines and transactions.
- **Test:** `GatewayHeapTest`, from `idleTransactionsDoNotRetainTheirLargeParameters` to `refusesUnexecutedUnnamedStatementsThatExceedTheirMemory`.
