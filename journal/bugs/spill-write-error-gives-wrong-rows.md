# One lost write of a spill file put duplicate keys and deleted rows into the archive

- **Found by:** an independent tester, which is a model, with an ext4 disk that failed one writeback.
- **How it showed:** A tiering node committed 10,100 rows with 10,000 keys where 9,900 were right, for good. A worker returned 101,617 rows for 99,000. Neither logged an error.
- **Cause:** Tails, marks, hash tables, key indexes and segments spilled through shared mappings. The kernel reports a failed writeback to nobody who only uses a mapping, and later reads the range's old content. Zeros meant "not superseded" and "key absent". The queries' `SpillFile` had no checksum either.
- **Fix:** Nothing is mapped. `SpillExtent` reads and writes with system calls, and keeps each page's checksum in memory. A failed read fails its request with `58000` or its tiering round, and the owner of the bytes computes them again: a tail, the key indexes, the segment stores or the cubes. `SpillFile` verifies each batch. `KeyHashTable.findSlot` probes each slot at most once. See [spill-files.md](../spill-files.md).
- **Cost:** Spilled data is slower to read than a cached page of a mapping; that entry has the numbers. Data in memory has one more indirection.
- **Test:** `SpillFaultTest`, `CubesTest.segmentsThatTheDiskHasLostAreLoadedAgain`, `SpillableMemoryTest.lostWritesFailTheReadAndReachOnlyTheOwner` and `SpillFileTest`.
