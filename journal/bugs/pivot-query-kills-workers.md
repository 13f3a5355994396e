# A pivot query ended every worker

- **Found by:** a tester, which is a model.
- **How it showed:** 150 to 365 `sum(CASE ...)` columns over 45,000 groups failed with `53200` or ended the workers with `OutOfMemoryError`.
- **Cause:** A row count stood for a size. Each thread added up to 8,192 new groups before it reserved them, and passed its whole table on as one batch,
  after releasing its reservation. A view merged a whole delta before it checked its size.
- **Fix:** With more than eight aggregates, `PartialAggregator.splitRows` bounds the growth between two reservations by bytes, and states leave in batches
  of at most 4 MiB while they are still reserved. Views and cubes stop at the first batch that makes them too large, and the query scans.
- **What remains:** A new state is assumed to take 256 bytes. The size of a view's seed is bounded before it is decoded, but is not reserved.
- **Cost:** With more than eight aggregates, the keys of a large batch are hashed again to count its groups. Not measured. Narrower aggregations are not split.
- **Test:** `AggregateHeapTest.spillsPivotWithManyGroups`.
