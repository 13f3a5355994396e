# Hundreds of lagging tables could exhaust a worker's heap

- **Found by:** reading the code; it is the open point of [long tails](../long-tail-memory.md). It was not reproduced on a cluster.
- **How it showed:** After a restart, the tail of each table and shard reads the log at once.
- **Cause:** Each reply was bounded, but their number was not. 100 tables of 16 shards could hold three times the heap.
- **Fix:** Reads take one of their shard's permits, which together cover a quarter of the heap. A long read gives up its permit after 262,144 rows. A read of up to 64 entries needs none.
- **Rejected:** One queue for all shards, which an unavailable shard would fill.
- **Cost:** With a heap of up to 4 GiB and 16 shards, five tables of a shard catch up at a time. A read that has waited 2 minutes fails with SQLSTATE 58000. Not measured.
- **Test:** `ConcurrentCatchUpTest`.
