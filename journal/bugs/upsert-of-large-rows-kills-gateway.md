# `ON CONFLICT` over large stored rows ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** An upsert of 20,000 stored rows of 64 kB gave `OutOfMemoryError` on a heap of 742 MB. So did a `COMMIT` that evaluated an `UPDATE` of those
  rows again, and an `UPDATE` with a subquery over 288 MB of buffered rows.
- **Cause:** The stored rows of 32,768 keys were read into one map, whatever their size. The evaluation after a conflict and the checks of retries did the same.
  Another tester ended a gateway with the `COMMIT` of a `DELETE` of 30,000 rows of 19 kB, beside an unrelated insert.
- **Fix:** `StoredRowReader` passes on 16 MiB at a time, and reads only the keys where the rows do not matter. Results that arrive in the scan's order are
  compressed, and merged back into the statement's (`ReorderBuffer`). A key keeps a digest of its input row instead of the row.
  Evaluations after a conflict reserve from a pool of their own, and fail with `54000` if rows have meanwhile grown beyond a third of the heap.
- **Rejected:** Reading fewer keys at a time: a row's size is unknown until it is read, and each read may scan the table. Reserving from `ingest.memory`
  after a conflict: that runs under the keys' locks, for which the pool's holders may be waiting.
- **Also fixed:** A key counted as 160 bytes whatever its text, so an upsert of 1,700 keys of 64 kB ended a gateway (`WriteHeapTest.countsTheBytesOfLongKeys`).
- **Cost:** Above 16 MiB of stored rows, an upsert compresses its results twice. A conflict hashes each row. Not measured.
- **Test:** `WriteHeapTest`: `upsertsLargeStoredRowsInTheOrderOfTheStatement`, `evaluatesLargeRowsAgainAfterAConflict` and `refusesACommitWhoseRowsHaveOutgrownTheHeap`.
