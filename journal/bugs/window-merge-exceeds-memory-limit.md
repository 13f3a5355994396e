# A window with small partitions failed with `53200` at random

- **Found by:** a tester, which is a model.
- **How it showed:** Below `ORDER BY ... LIMIT 10000` with a limit of 48 MiB, about 20 of 30 executions failed.
- **Cause:** A worker ran many hash partitions at once. Each reserved up to an eighth of the limit for its merge, whatever the size of its runs, while buffers held 70%.
- **Fix:** A merge reserves no more than its runs hold. A worker runs only as many partitions as fit, with their merges and evaluations, in a quarter of the limit.
- **Cost:** Fewer partitions run at once under a limit of a few hundred MiB.
- **Test:** `SpillingQueryTest.evaluatesWindowBelowLargeLimit`.
