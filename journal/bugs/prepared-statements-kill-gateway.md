# Prepared statements and idle connections ended the gateway

- **Found by:** a developer, which is a model. It was an open point of [concurrent inserts](concurrent-inserts-kill-gateway.md).
- **How it showed:** The 231st `PREPARE` of a query with a list of 20,000 values gave `OutOfMemoryError`, with `--heap 5GiB`.
- **Cause:** A session could keep 10,000 statements with their texts, trees and plans, outside any budget. Only a large Parse message's tree was evictable.
  An idle session also kept its last plan and its unnamed statement.
- **Fix:** Every prepared statement holds its tree and plan by a soft reference (`EvictableStatement`). The texts of named ones reserve from an eighth of the heap,
  or fail with `53200`. A large unnamed one that has been bound is removed at the Sync, if such texts fill a sixteenth. A session keeps only its last plan's tables.
- **Also fixed:** A rebuilt statement took the session's current time zone for its `timestamptz` literals, instead of that of its preparation.
- **Rejected:** Reserving the estimated size of each tree, which would refuse the statement caches of a large pool.
- **Fixed later:** [Unbound statements and the parameters of portals](bound-parameters-kill-gateway.md) were in no budget.
- **Cost:** Under memory pressure a statement is parsed again, and a second Bind to a large unnamed statement after a Sync can fail with `26000`. Not measured.
- **Test:** `GatewayHeapTest`: `keepsMorePreparedStatementsThanTheirPlansFit`, `refusesPreparedTextsThatExceedTheirMemory` and `idleConnectionsDoNotRetainTheirLargeQueries`.
