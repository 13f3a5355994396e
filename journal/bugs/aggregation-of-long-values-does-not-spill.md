# Aggregations of long values did not spill

- **Found by:** a developer, which is a model, among the [leads on memory](../memory-leads.md).
- **How it showed:** Aggregations over 800 rows of 1 MB failed with `53200`, although each group was far below the limit.
- **Causes:**
  - A dictionary holds a value that many partial states share only once. Merging such a batch copied the value for each group, and hit `GrowthLimit`.
  - Percentiles, and `DISTINCT` aggregates beside others, sorted up to 50,000 groups in memory, whatever their size.
- **Fix:** States are merged in slices by the actual length of their values. Groups above 1/16 of the limit take the path that spills.
- **What remained,** and [was fixed later](long-computed-keys-do-not-spill.md): Keys and arguments are computed for a whole batch. `max(repeat(md5(id::text), 31250))` therefore hits the documented limit on long values, as
  3 of 45 statements did. The batch cannot be split after that error, because earlier aggregates have already added its rows.
  Four joins and a percentile reached a timeout of 40 s on an overloaded machine.
- **Cost:** Up to 50,000 groups of such a pass are sorted on the gateway instead of the workers. Not measured.
- **Test:** `SpillingQueryTest`: `mergesGroupsWithLongValues` and `combinesPassesWithLongValues`.
