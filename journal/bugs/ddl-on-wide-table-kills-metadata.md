# Repeated DDL on a wide table ended the metadata nodes

- **Found by:** the tester of the operator's tools, which is a model.
- **How it showed:** With `--heap 5GiB`, about 170 `TRUNCATE` statements on a table of 1,600 columns ended two metadata nodes with `OutOfMemoryError`.
  After about 520 the cluster no longer started.
- **Cause:** The [fix for tiering commits](wide-table-fills-metadata-heap.md) left content changes uncompressed, at 160 kB each. Their definitions differ, so readers shared nothing.
- **Fix:** Every catalog change is compressed, also by a restore, and decoded versions share equal columns. The tester's 1,000 statements pass.
- **What remains:** Each version still holds the whole definition. A second tester, also a model, ended two nodes with about 390 replacements
  of a view of 5,000 UUIDs, which compress badly. ZooKeeper keeps its last 500 transactions in the heap beside the tree. [Both are now bounded](catalog-versions-fill-metadata-heap.md).
- **Test:** `CatalogGrowthTest.truncateCompressesAndSharesWideColumns`, which fails without the fix.
