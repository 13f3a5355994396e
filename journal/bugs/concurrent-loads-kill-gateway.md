# Hundreds of concurrent wide statements ended the gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** 400 `COPY`, `INSERT ... SELECT` or differently spelled `SELECT` statements on 100 columns gave `OutOfMemoryError` on a heap of 742 MB.
- **Cause:** Each held a batch of several MB that no account had, and nothing bounded how many did. A load reserved the size of its input, which a batch of short numbers
  or of omitted columns exceeds many times. A query reserved nothing until an operator kept its rows.
- **Fix:** A load reserves its builders before they double, and a batch of a wide table has fewer rows, about 2 MiB. Parsed numbers and arrays count by their size in the heap. So a load that waits for memory holds only what it has reserved.
  A pipeline on a gateway reserves the columns that it computes from a batch (`WorkingMemory`). Without room the query releases everything, waits for its turn and runs again.
  All 400 statements of each kind now succeed, in 55, 38 and 16 s on an overloaded machine.
- **Rejected:** A limit on the number of statements, which would queue refreshes behind analysts and depend on the widths.
- **Cost:** A load of full batches holds up to 2 MiB more of `ingest.memory`. A step below 64 KiB reserves nothing, and a larger one takes its query's own lock once a batch.
- **Test:** `servesConcurrentQueriesWithWideBatches` and `servesConcurrentLoadsWhoseRowsExceedTheirInput` of `GatewayHeapTest`; `CsvReaderTest.boundsAndReservesABatchOfNumbersThatExceedTheirText`.
