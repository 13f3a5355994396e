# A `dense_rank` panel with millions of tied rows ended the gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** The sales of each store's latest day, on 20M rows, gave `OutOfMemoryError`, while `sonmar.cache = off` answered.
- **Cause:** The view counts equal rows, so its 1,200 rows passed every size check. `TopRows.expandRows` then wrote all copies into one batch before anything reserved them.
- **Fix:** It reserves the copies of each row before it writes them. At the limit, the query [runs again without caches](composite-panel-groups-kill-gateway.md).
- **Cost:** Each refresh of such a panel expands rows up to a third of `query.memory-limit` before it scans.
- **Test:** `GatewayHeapTest.rankPanelWhoseTiesExceedTheHeapRunsItsOrdinaryPlan`.
