# Inserts into a table of 1,600 columns ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** Six concurrent `INSERT ... SELECT` of 10,000 rows gave `OutOfMemoryError` on a heap of 742 MB. So did six `DELETE` statements,
  one `VALUES` list of 100,000 IDs, and one of 1,000 calls of `repeat`.
- **Cause:** A projection computed every column of 8,192 rows before it split them, which is 118 MB of NULLs. A `DELETE` built the same NULLs, and
  the plan of a `VALUES` list held each omitted value. That list was evaluated as one batch.
- **Fix:** `Projection` splits its input once the computed columns exceed 4 MiB. A `DELETE`'s NULL columns share their vectors. A long `VALUES` list
  holds only the given columns, and is evaluated in batches of 4 MiB.
- **Rejected:** A limit on rows times columns, which does not bound computed text.
- **Cost:** A batch that is split computes its first 4 MiB twice. Not measured.
- **Test:** `WriteHeapTest`: `insertsQueryResultsIntoAWideTableConcurrently`, `insertsAValuesListThatOmitsMostColumns` and `insertsValuesThatExpand`.
