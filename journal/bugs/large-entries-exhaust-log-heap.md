# Reads of large log entries could exhaust the heap

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** In a test, 100 readers of 16 MiB entries held all their replies at once. With 64 entries of 6 MB, two log nodes with heaps of 192 MB exited with `OutOfMemoryError`.
- **Cause:** A read has at least one entry, of up to 16 MiB, whatever size it asks for. Only the number of reads was bounded: on a log node's disk,
  towards a follower, in the backfills of all shards, and in the tails and tiering rounds that receive the replies.
- **Fix:** Disk reads above 1 MiB wait for room (`ReadQueue`). A follower has at most 4 MiB in flight, beside one request. A backfill discards a reply
  while the write queue is full. A reader reserves an oversized reply from an eighth of the heap, or discards it and reads again once there is room (`ReservedRead`).
- **Rejected:** Reserving the largest entry's size before each read, which would leave a small heap two or three readers of ordinary entries.
- **Cost:** While memory is short, a large entry is transferred twice. Entries above 4 MiB are replicated one at a time. Not measured.
- **Test:** `LogHeapTest`, `TableLogReaderTest`.
