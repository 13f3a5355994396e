# One worker's full disk failed queries that another could answer

- **Found by:** a tester, which is a model.
- **How it showed:** Scans failed with SQLSTATE 53000 until that worker was stopped.
- **Cause:** A gateway moves work only after SQLSTATE 58000 or 57P01.
- **Fix:** A failure of a node's temporary files is a `LocalDiskException`, which a worker reports as 58000.
- **Rejected:** Moving work after any 53000, which is also a queue's timeout, or 58030, which is also an outage of the object store.
- **Cost:** If all workers' disks are full, a query is retried before it fails, and its SQLSTATE is 58000.
- **Test:** `WorkerFailuresTest`.
