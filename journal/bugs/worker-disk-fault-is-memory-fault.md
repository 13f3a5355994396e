# A worker's full or removed disk failed queries with an internal error

- **Found by:** a run at 3M changes a second with tiering paused, and then an independent tester, which is a model, with an ext4 disk on a loop device.
- **How it showed:** `XX000 InternalError: a fault occurred in an unsafe memory access operation`. With a removed disk, 40 of 40 queries failed beside a healthy worker, and `/health` was `ready`.
- **Cause:** A mapped page that cannot be read or given a block raises a signal at any access. Only `LocalDiskException` moved work, nothing discarded the unreadable tail, and health ignored the disk.
- **Fix:** [No file is mapped](spill-write-error-gives-wrong-rows.md), so each fault is a `LocalDiskException`. After one, `DependencyProbes` tests the disk each second. While that fails and another worker has no such fault, the worker refuses work and is unhealthy, as when it cannot reach the log.
- **Cost:** While its disk stays broken, a worker keeps reading a keyed tail from the log until that no longer fits its memory.
- **Test:** `SpillFaultTest.workerWithoutADiskHandsOverItsWorkUntilItHasOne`.
