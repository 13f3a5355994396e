# Workers whose window exceeded their memory loaded and evicted it without end

- **Found by:** runs at full size, and then an independent tester, which is a model.
- **How it showed:** After the loss of one worker in each group, most panels with new literals timed out for as long as it lasted, and the workers downloaded at the object store's limit.
- **Cause:** A load of recent rows was admitted if its missing part alone was below the whole budget. The eviction then took another part of the same window. A worker reported shards as warm whether or not their rows fit,
  and nothing bounded the scans that follow a miss.
- **Fix:** A load displaces only idle rows. Otherwise it goes to the disk or is refused. See [segment-admission.md](../segment-admission.md).
- **Cost:** The excess of a window takes disk space. A drain does not end while its rows fit in neither the memory nor the disks of the remaining workers. A ninth scan in place of a table's views waits.
- **Test:** `FullBudgetTest`, `ShardOwnershipTest.reportsNoSlotWhoseRowsDoNotFit`, `FallbackScansTest`.
