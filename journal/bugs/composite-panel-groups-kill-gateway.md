# A composite panel with millions of groups ended the gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** A self-join of 30,000 rows into 15M groups gave `OutOfMemoryError` at its first execution, while `sonmar.cache = off` answered it. If the panel had been
  fast before, the gateway replayed it after each restart, and ended again.
- **Cause:** Mirrors are admitted by the size of the inputs, which says nothing about that of the result. `DerivedQuery` collected the states of the whole join, and merged
  them into a table, outside the query's budget. `QueryReplay` kept its file while it ran the queries.
- **Fix:** A derived query runs in a phase of its budget. It merges each batch at once, and reserves the table, the deltas, the sides and the results; a new mirror counts too.
  At the limit it drops its state, and the ordinary plan answers for a minute. Any other query that exceeds its limit after it has read a cache runs again without
  caches, since only the ordinary plan can spill. The replay deletes its file before it starts.
- **Cost:** A derived state is limited to half of `query.memory-limit`. A panel beyond that builds up to that much in vain once a minute. A query that reads a cache and
  exceeds its limit for another reason runs twice before it fails. A gateway that is killed during its replay starts without one.
- **Test:** `GatewayHeapTest.compositePanelWhoseStateExceedsTheHeapRunsItsOrdinaryPlan`. `QueryReplayTest` checks that the replayed file is gone; no test ends a gateway during its replay.
