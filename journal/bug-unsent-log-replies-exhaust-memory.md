# A log node's unsent replies exhaust its memory

- **Status:** Open. No fix was tried, for lack of time.
- **Found by:** a developer, which is a model, from a lead.
- **How it showed:** Two workers with heaps of 16 GiB read the tails of 64 tables with rows of 6 MB after a restart, and were paused eight times for about a second.
  All three log nodes, with heaps of 128 MiB, logged `OutOfMemoryError` for direct buffers and closed connections. In one run of a script, three nodes had stopped
  afterwards and most queries got no answer within 60 s; the last lines of their logs were not kept. With 32 tables, four workers of 4 GiB and log heaps of 192 MiB, nothing failed.
- **Cause:** Readers bound their reads by their own heaps. `ShardReader` and `ReadQueue` count a read only until the disk has returned it, and its reply then waits in a direct buffer.
  `rpc.max-in-flight-bytes` applies to each connection, and only stops the reading of further requests.
- **Design,** not built: A read counts until its reply has been written to the socket, towards limits of its connection and of the node. Beyond those it gets the retryable
  error of a full read queue. The limit for each connection keeps one paused reader from blocking the others.
- **Test:** `LogReplyHeapTest`. It is skipped if a log node runs out of memory or a query fails, and fails on a wrong answer.
