# `a OR x IN (subquery)` and a large `OFFSET` did not spill

- **Found by:** a developer, which is a model, with queries over 3M rows and a memory limit of 146 MB.
- **How it showed:** Both failed with `53200`. The same `IN` before the `OR` succeeded, and so did the `OFFSET` without its `LIMIT 5`.
- **Cause:** A subquery that only some rows need is evaluated before its join, so that its error can be withheld. Its rows were collected in one batch.
  A `LIMIT` collected the skipped rows with its own.
- **Fix:** Both stream into a buffer that spills.
- **Cost:** None is expected, because the rows were sorted before too. Not measured.
- **Test:** `SpillingQueryTest.returnsAllRows`.
