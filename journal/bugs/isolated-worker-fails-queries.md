# A worker that alone could not reach the log or the object store failed queries

- **Found by:** a tester, which is a model, from the code.
- **How it showed:** Queries waited for that worker's request timeout and failed, while its `/health` was 200.
- **Cause:** The worker still answered every poll, and a gateway cannot tell its errors from an outage that all workers share.
- **Fix:** A worker probes the log each second, and each endpoint of the store whose last request failed. If a probe fails, it asks the other workers to probe, and probes again.
  If one of them reaches strictly more, it refuses new and running work with SQLSTATE 58000, and is unhealthy. Gateways move that work at the same cut. Scanners do the same for the store.
- **Rejected:** Moving work after each such error. In a shared outage, that would move views away from the only workers that have their rows.
- **Cost:** One more cut round a second for each worker. By the timeouts, queries wait about 7 s for a lost log or a store that refuses connections, and 17 s for a silent store.
  An error that is not retried, such as a wrong access key, still fails queries until the next check. A sole worker has no peer, and stays healthy.
- **Test:** `IsolatedWorkerTest` and `IsolationMonitorTest`.
