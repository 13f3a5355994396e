# The refill of an empty log disk ended another log node

- **Found by:** a developer, which is a model, when `LogHeapTest.refillsAnEmptyDisk` failed once.
- **How it showed:** With entries of 6 MB in 64 shards and heaps of 192 MB, one source exited with `OutOfMemoryError`, and the other ran out of direct memory.
- **Cause:** Each shard fetched on its own. The [bound on disk reads](large-entries-exhaust-log-heap.md) ends with the read, but a source holds each reply until it is sent.
- **Fix:** A node has at most three fetches in flight to another (`FetchQueue`). One failure also fails the waiting ones, so a paused source still costs one timeout.
- **Cost:** A refill or a failover with gaps in many shards takes more round trips. Not measured.
- **Limit:** Replies to readers waited in the source in the same way, which was [fixed later](unsent-log-replies-exhaust-memory.md).
- **Test:** `LogHeapTest.refillsANodeThatPauses`, which fails without the fix, and `FetchQueueTest`.
