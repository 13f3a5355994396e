# A summary of long `numeric` sums ended the tiering node

- **Found by:** an independent tester, which is a model.
- **How it showed:** The backfill of a view with `sum(amount)` by 200,000 customers, each with the amounts `1e-16383` and `1000`, ended a tiering node of 742 MiB, again after its restart.
- **Cause:** [The sums had a fixed size](numeric-aggregate-states-kill-nodes.md), so the cells were not flushed in time. A table of cells also checked its size only after 8,192 cells, and each takes several copies of 16 kB as text while it is written.
- **Fix:** The sums count their digits, and a table checks its size after cells of at most 1/128 of the heap. With the first change alone, the heap's use still reached 705 MiB.
- **Cost:** One size estimate for each batch of cells.
- **Test:** `AggregateTest.countsDigitsOfDecimalStates`. The smaller batches have no test of their own.
