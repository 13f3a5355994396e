# Concurrent queries over wide rows ended workers with small heaps

- **Found by:** `HeapSearchTest`, on workers of 192 MiB.
- **How it showed:** Eight concurrent loads over values of 10 kB or 400 kB ended a worker with `OutOfMemoryError`. So did one `SELECT DISTINCT` of 201 columns over 100,000 rows.
- **Cause:** A worker has a scan thread for each 32 MiB of heap, and as many again for overlong and for inline steps. Each could hold several copies of a batch of 4 or 8 MiB,
  which no budget counts. Only steps that computed wide values took a permit, and not those that read them. A partial aggregation released its reservation, and then
  passed its whole table on as one batch, which the shuffle copied.
- **Fix:** Batches of wide rows take 1/512 of the heap, from 1 to 4 MiB. A step takes the permit before it passes on wide rows of a file, a tail or a shuffle.
  A table with over 1 KiB for each group leaves in slices, under its reservation.
- **What remains:** Seeds 1 and 3 then passed on 192 MiB, as far as they ran. Seed 2, with values of 400 kB, still ended a worker of 192 MiB under eight concurrent loads (one run), and passed on 256 MiB (one run).
  161 MiB were live: 39 in tables of groups that had just doubled, 20 in a row group's pages, and 24 of an idle node.
  Eight concurrent `count(DISTINCT ...)` over 12 values of 7.7 MB ended workers of 128, 256 and 512 MiB at the first attempt, and `SmallWorkerTest` expects that exit. At 512 MiB the heap dump had 58 copies of a value,
  in shuffle buffers, spilling tables, encoded replies and spill reads. No holder had more than eight, so a fix must make each of those steps reserve its largest value; that was not built.
- **Cost:** Fewer threads scan rows of over 256 bytes at once, on a worker with less than 64 MiB of heap for each core. The time was not measured.
- **Test:** `HeapSearchTest` with `-Dheap.size=192m -Dheap.large-loads='.*'`, seeds 1 to 3.
