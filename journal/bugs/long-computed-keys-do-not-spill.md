# Long computed keys and arguments failed with `53200`

- **Found by:** a developer, among the [leads on memory](../memory-leads.md), and a tester of the [word count](word-count-fails-with-53200.md). Both are models.
- **How it showed:** `SELECT DISTINCT repeat(md5((id % 10)::text), 200)` over 8,000 rows failed, although it has ten groups of 6 kB. So did such join keys, and arguments
  of aggregates and window functions.
- **Cause:** They were computed for a whole batch, or a join's whole build side, to which the limit on long values applied together.
- **Fix:**
  - An aggregation computes its keys and its long arguments before it changes a table. If they are too long, it takes fewer rows, and reserves or spills after each slice.
  - A join splits its probe batch. Long keys of its build side become columns, so that the quota, the partitioning and the spilling count them.
    The number of partitions that run at once counts them too; without that, two of the test's joins exceeded the memory limit.
  - A window takes fewer partitions at a time. The arguments of a single partition are computed in slices, within the memory limit.
- **Cost:** A join's computed text keys are evaluated once more for the build side. Not measured.
- **Tests:** `WriteHeapTest.groupsByKeysThatOutgrowTheirBatch` and `SpillingQueryTest.aggregatesLongValuesComputedFromShortOnes`, which were expected failures, and
  `SpillingQueryTest.computesLongKeysAndArguments`.
