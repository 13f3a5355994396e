# A log node's unsent replies exhaust its memory

- **Found by:** a developer, which is a model, from a lead.
- **How it showed:** Two workers with heaps of 16 GiB read the tails of 64 tables with rows of 6 MB after a restart, and were paused eight times for about a second.
  All three log nodes, with heaps of 128 MiB, logged `OutOfMemoryError` for direct buffers and closed connections. In one run of a script, three nodes had stopped
  afterwards and most queries got no answer within 60 s; the last lines of their logs were not kept. With 32 tables, four workers of 4 GiB and log heaps of 192 MiB, nothing failed.
- **Cause:** Readers bounded their reads by their own heaps. `ShardReader` and `ReadQueue` counted a read only until the disk had returned it, and its reply then waited in a direct buffer.
  `rpc.max-in-flight-bytes` applies to each connection, and only stops the reading of further requests.
- **Fix:** A read reserves the exact size of its entries before it reads them, and the transport releases that when the socket has taken the reply (`ReplyBudget`).
  - A node has an eighth of its heap, and a connection a quarter of that, at most 32 MiB. A larger reply runs alone. Each connection has another 256 KiB, so that small reads do not wait for large ones.
  - Waiting reads hold no bytes and no slot of the disk queue. Connections are served round-robin. After 5 s a read gets `57P03`, which the client retries.
  - Several paused readers can fill the node's limit. While another connection waits for it, one that has received no reply for 3 s is closed.
  - Appends, cuts, replication and the fetches of backfills and seals reserve nothing. `FetchQueue` already bounds the last.
- **Rejected:** Refusing at once. Retries have no order, so small reads could starve a large one, and they rotate to replicas with a timeout of 250 ms.
  A limit for each connection alone, which does not bound the node.
- **Cost:** Behind paused readers that fill the node's limit, a large read waits about 3 s for each group of them. A reader whose connection was closed retries its calls. Throughput was not measured.
- **Test:** `LogReplyHeapTest`, `ReplyBudgetTest`.
- **Other servers:** The object store streams each reply through 128 KiB. A worker's result pages, of about 8 MiB for each scan, reserved nothing once they were taken.
  A worker with a heap of 256 MiB exited with `Java heap space` under 64 concurrent `SELECT id, repeat(body, 250)` with results of 16 MB each, once with a paused gateway and once without.
  See [its own entry](concurrent-wide-results-kill-worker.md).
