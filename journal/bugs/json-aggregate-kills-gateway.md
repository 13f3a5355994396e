# `jsonb_object_agg` ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** One group of 2,000,000 rows, which fit the memory limit, caused `OutOfMemoryError`.
- **Cause:** Only the input rows were reserved. The object was built as strings, parsed into a tree and formatted again.
- **Fix:** The keys are sorted by row index. `jsonb_object_agg`, `jsonb_agg` and `string_agg` measure their result, reserve it and write it once, and `array_agg`
  reserves its elements. Results count towards the node's pool but not the query's limit, which would have halved the largest group.
- **Later:** The copy of a long result in its output vector counts as a transient copy before it is made, so that such queries take turns.
  An ordinary reservation was tried first, and refused the two largest objects of the tests, which fit.
- **Cost:** A second pass over each group; not measured. A result for which the pool has no room waits or fails with `53200`.
  In a window, `array_agg` now counts the bytes of its strings towards the limit.
- **Test:** `AggregateHeapTest.buildsLargeJsonObject`. `ordersEscapesAndDeduplicatesJsonKeys` checks that results are unchanged.
