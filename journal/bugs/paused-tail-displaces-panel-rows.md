# A growing tail pushed the rows of panels to disk, and every panel failed

- **Found by:** a run at 3M changes a second with tiering paused, and then an independent tester, which is a model, on one machine.
- **How it showed:** A worker read 3 to 4.5 GB from its disk in 30 s for 159 MB of new rows. On a slow disk every panel timed out, also minutes after tiering had caught up. At full size all workers' disks filled.
- **Cause:** Memory went to whatever was allocated first. Old tail chunks kept it, while segments, which are rewritten all the time, went to mapped files. The tail was freed only by folds that waited for those files. Nothing bounded the files.
- **Fix:** An allocation evicts the tail chunks that nothing reads (`NativeMemory`, `EvictionQueue`). The files have a limit. Beyond it append-only chunks are dropped and read from the log (`ChunkRereader`), and a keyed tail stops growing. See [spill-files.md](../spill-files.md).
- **Cost:** Chunks leave memory at 80% of the budget instead of 85%, and scans of them are slower; that entry has the numbers.
- **Test:** `LongTailTest`, and `SpillableMemoryTest.unreadBytesMakeRoomForNewOnes`.
