# A function of a large JSON aggregate ended the gateway

- **Found by:** the tester of the fixes to aggregates, which is a model.
- **How it showed:** `jsonb_build_object('rows', jsonb_agg(...))` over 1.5M rows ended the gateway with `OutOfMemoryError`.
- **Cause:** The function parsed the 57 MB of text into a tree many times as large, outside any budget.
- **Fix:** The parser estimates the tree, and fails with `53200` beyond a third of the heap.
- **What remains:** The bound holds for each value, and reserves nothing. Several large values that are parsed at once can still exhaust the heap.
- **Test:** `AggregateHeapTest.refusesAJsonTreeThatExceedsTheHeap`, which fails without the fix.
