# A reload after `DROP COLUMN` gave two ledger entries one digest

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** Two partitions had files with equal bytes. After the partition column was dropped and their expired rows were reloaded, imports failed.
- **Cause:** A reloaded file got the digest of the current columns, which no longer covers its directory.
- **Fix:** It keeps the digest and the directories of its entry.
- **Cost:** None.
- **Test:** `RepeatedImportTest.reloadKeepsEqualFilesApartAfterTheirPartitionColumnIsDropped`.
