# A worker's stop left an uncaught exception

- **Found by:** The system simulation, with seed 467 of its erasure workload.
- **How it showed:** A worker was stopped while it preloaded the summary cells of its restored views. The thread ended with an uncaught cancellation. No answer was wrong.
- **Cause:** The preload has its own thread, outside the handler of the restore.
- **Fix:** It catches its failure, which only leaves files uncached.
- **Cost:** None.
- **Test:** `SystemSimulationTest` fails on any uncaught exception. The seed failed before the fix and passed after it, but is not among the default ones.
