# A function of a large JSON aggregate ended the gateway

- **Found by:** the tester of the fixes to aggregates, which is a model.
- **How it showed:** `jsonb_build_object('rows', jsonb_agg(...))` over 1.5M rows ended the gateway with `OutOfMemoryError`.
- **Cause:** The function parsed the 57 MB of text into a tree many times as large, outside any budget.
- **Fix:** The parser estimates the tree, and fails with `53200` beyond a third of the heap.
- **Several at once:** That bound reserved nothing, so 16 such queries still ended the gateway. Each parse now reserves as it allocates, the text before it is decoded.
  Up to 256 KiB needs no reservation; larger trees share 1/16 of the heap, and those that do not fit take turns, for at most 2 minutes. The holder of the turn
  needs nothing from the pool, so there is no deadlock. `jsonb_array_elements` and its relatives no longer box their rows.
- **In a correlated subquery:** 16 concurrent queries that pass such a value of 8 MB to one still ended a 400 MiB gateway. A heap dump had no tree, but over 40 copies of the value, most of them
  in the aggregation that finds the distinct outer values. Its table spills, but a batch of one long value is copied several times on its way, outside any reservation. A gateway's pipeline that reads
  a value of 256 KiB or more now counts 8 copies towards the shared pool, until the query has run. Without room the query takes the exclusive turn, where they are not counted, so it waits but is not refused.
  The unfixed gateway ended in the second round of 16 queries, and the fixed one answered four rounds. A round took 29 s before and 36 to 46 s after, on an overloaded machine.
- **Cost:** Trees above the pool are parsed one at a time on a node. The arguments of one call share the third of the heap, and a text above 1/12 of the heap is refused.
- **Tests:** `refusesAJsonTreeThatExceedsTheHeap`, `survivesConcurrentLargeJsonTrees` and `survivesConcurrentSubqueriesOfLargeJsonValues` of `AggregateHeapTest`; `MemoryPoolTest`.
