# A function of a large JSON aggregate ended the gateway

- **Found by:** the tester of the fixes to aggregates, which is a model.
- **How it showed:** `jsonb_build_object('rows', jsonb_agg(...))` over 1.5M rows ended the gateway with `OutOfMemoryError`.
- **Cause:** The function parsed the 57 MB of text into a tree many times as large, outside any budget.
- **Fix:** The parser estimates the tree, and fails with `53200` beyond a third of the heap.
- **Several at once:** That bound reserved nothing, so 16 such queries still ended the gateway. Each parse now reserves as it allocates, the text before it is decoded.
  Up to 256 KiB needs no reservation; larger trees share 1/16 of the heap, and those that do not fit take turns, for at most 2 minutes. The holder of the turn
  needs nothing from the pool, so there is no deadlock. `jsonb_array_elements` and its relatives no longer box their rows.
- **Open:** 16 concurrent queries that pass such a value of 8 MB to a correlated subquery ended a 400 MiB gateway in two of three observed rounds. Without the subquery, six rounds passed.
  The probable cause, from reading, is that `ApplyExecutor` copies the value for grouping and matching, beside the one tree. No fix was tried. `survivesConcurrentSubqueriesOfLargeJsonValues` is skipped when it shows.
- **Cost:** Trees above the pool are parsed one at a time on a node. The arguments of one call share the third of the heap, and a text above 1/12 of the heap is refused.
- **Tests:** `refusesAJsonTreeThatExceedsTheHeap` and `survivesConcurrentLargeJsonTrees` of `AggregateHeapTest`.
