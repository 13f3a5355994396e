# A panel's latest rows exhausted the gateway's heap

- **Found by:** a tester, which is a model, from the code.
- **How it showed:** `ORDER BY time DESC LIMIT 10000` over rows of 32 kB ended a gateway of 300 MB with `OutOfMemoryError`.
- **Cause:** `LatestRows` read the workers' spilled outputs back into a list that no budget counted. So did every call to a worker's cache.
- **Fix:** `LatestRows` keeps only the times, and buffers the rows within the query's budget. A scan replaces a cache's result that exceeds 8 MiB and had to spill.
  The query now fails with `53200`, because the rows of a `LIMIT` must fit in `query.memory-limit`.
- **Cost:** Large outputs are spilled twice. A gateway that is short of memory scans for its largest views.
- **Test:** `WideLatestRowsTest`.
