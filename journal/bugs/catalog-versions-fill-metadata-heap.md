# Retained catalog versions ended the metadata nodes

- **Found by:** a tester of the [fix for wide tables](ddl-on-wide-table-kills-metadata.md), which is a model.
- **How it showed:** About 390 replacements of a view of 200 kB ended two metadata nodes with `OutOfMemoryError`.
- **Causes:** Nothing bounded the versions within `cut.retention` or behind a pin. ZooKeeper also kept its last 500 transactions and 400 replies, whatever
  their size, and a starting node asked for every version at once.
- **Fix:**
  - A commit adds up the retained versions, and fails with `53200` beyond a part of the smallest metadata heap: 4/16 for DDL above 16 KiB, 5/16 for other DDL,
    6/16 for tiering, and 7/16 for a drop's locks and revocations. A removal always passes, and expiry needs no commit. The compare-and-set on the version makes the sum exact.
  - These limits [were changed](full-catalog-never-expires.md), because they could stop expiry.
  - Views, comments and distinct columns count at least half of their decoded size, which gateways, workers and tiering nodes hold.
  - A transaction with writes checks before it sends them.
  - The cache of transactions holds 4 MiB, that of replies is off, and versions are read in batches.
- **Not tried:** Storing a version as a difference. It would help wide tables and not replaced views, so the bound is needed anyway.
  `sizeOfAVersionIsIndependentOfUnchangedColumns`, an expected failure that asked for it, is replaced by the tests below.
- **Cost:** A catalog above these limits that happened to fit now refuses DDL, and tiering waits above 6/16. A follower that is over 4 MiB behind gets a snapshot.
  Each commit sums the retained versions; the time was not measured.
- **Tests:** `MetadataHeapTest`; `refusesLargeChangesBeforeSmallOnesAndTiering` and `countsDecodedColumns` of `CatalogGrowthTest`.
