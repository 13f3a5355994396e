# About 500 joins, run one at a time, exhausted a worker's heap

- **Found by:** a tester, which is a model.
- **How it showed:** Each query had other literals and a build side of 3.5 MB.
- **Cause:** A first execution registers a view without a state. It retained its plan with the build side for 11 minutes, and counted as 8 kB. A discarded state did the same.
- **Fix:** A view counts its build sides and constants from its creation. Eviction runs as soon as new views have a tenth of the cache's budget, and not only every 2 s. The list of rejected views no longer retains evicted ones.
- **Rejected:** Keeping only a digest of a first execution: finding the same window again needs the plan's time conditions.
- **Cost:** One walk of the expressions for each new view.
- **Test:** `LargeValuesTest.viewWithoutStateCountsItsJoinSide`.
