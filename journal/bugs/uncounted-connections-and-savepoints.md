# Idle HTTP connections, savepoints and listings of the offloaded log were in no account

- **Found by:** reading the code. A tester, which is a model, once saw the object store exit with 800 open connections.
- **Cause:** The JDK's server keeps each idle connection's buffers, for up to 16,384 of them. A savepoint retains the session variables of its time. A reader of the offloaded log kept its last listing of each shard,
  which grows for as long as a table's tiering is paused.
- **Fix:** Each node counts its idle connections in an eighth of its heap, and beyond that replies with `Connection: close`. Lowering the JDK's own limit was rejected, since it closes a connection without telling the client.
  Savepoints have another eighth, and fail with `53200` beyond it; a transaction's first few never do. The listings are a cache of the budget, and are read again after an eviction.
- **Cost:** The count of idle connections reads a private field of the JDK. Their sizes are estimates from the buffers' lengths. A backup still lists every segment since a pause.
- **Test:** `IdleConnectionLimitTest`, `GatewayHeapTest.refusesSavepointsThatExceedTheirMemory`, `OffloadStoreTest.countsListingsAmongTheCaches`.
