# A small scan of long values waits behind wide queries

- **Found by:** a tester, which is a model, in its check of [the bound on wide steps](concurrent-wide-results-kill-worker.md).
- **How it showed:** Beside 14 to 20 queries that computed 200 kB values, `upper(body)` over 2,000 rows of 1 KB took up to 10 s, against 0.5 to 2.3 s before. The machine's load average was over 100.
  Narrow scans and cached panels were not delayed.
- **Cause:** The small scan's batch counts as wide. The permits are granted in order of arrival, and a holder keeps its permit for a whole batch.
- **Not changed:** It is the cost of that fix, and breaks no promise: the answer is right, and queries may slow down under load. Releasing the permit within a batch would leave that batch's values unbounded again.
