# The tiering of wide tables filled the metadata nodes' heap

- **Found by:** a developer, which is a model. It was an open point of [ZooKeeper's bounds](../zookeeper-bounds.md).
- **How it showed:** With `tiering.interval=200ms`, 138 commits of one table of 1,600 columns added 56 MB to a metadata node's live heap of at most 128 MB.
  The default settings retain 120 commits, so three such tables would not fit. No run went as far as an exit.
- **Cause:** Each commit stores the table's whole definition, here 143 kB. Every reader of the catalog also kept a decoded copy for each version.
- **Fix:** A change that leaves the content as it is, such as a tiering round, is compressed above 2 kB. The decoded versions share equal definitions.
  93 commits then added 2 MB, which is 22 kB each instead of 406 kB (one run each).
- **Not tried:** A reference to the version that has the definition. It would remove the growth, but expiry, backups and restores rely on each change being whole.
- **What remains:** The tree still grows with columns times retained versions, and a pinned cut retains all later ones. The sizing guide has the rule.
- **Cost:** A new format version of ZooKeeper values, which earlier releases cannot read. The CPU time was not measured.
- **Test:** `CatalogGrowthTest.archiveCommitsDoNotCopyAWideDefinition`.
