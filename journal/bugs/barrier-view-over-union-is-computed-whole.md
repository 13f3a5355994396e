# A barrier view with a WHERE above a UNION ALL was computed whole

- **Found by:** an independent tester, which is a model.
- **How it showed:** The lookup of one row of 4M took 2.3 s, against 0.33 s in 0.4.0, on a shared 32-core machine.
- **Cause:** `Barriers` saw a filter that was not on a scan, and put one barrier above the whole view.
- **Fix:** If a view only filters, computes and concatenates scans, its own filters move to the scans first, and each gets a barrier.
- **Cost:** With `random()`, or with a column that the view's owner may not read, such a view is still computed whole.
- **Test:** `SecurityBarrierTest.barrierViewOverAUnionIsNotComputedWhole` and `barrierViewHidesRowsFromEveryQuery`.
