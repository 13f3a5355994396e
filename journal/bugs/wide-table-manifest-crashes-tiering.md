# A table of 1,600 columns ended the tiering node at about 1,000 files

- **Found by:** a tester, which is a model.
- **How it showed:** Commits took 20 s and more, and then each gave `OutOfMemoryError`.
- **Cause:** A commit reads a manifest of up to 2,048 files into Iceberg's objects, which take about 400 bytes for each column's statistics.
- **Fix:** Manifests have statistics for columns with IDs up to 100, as Iceberg's own writers do, and for key, time and hidden columns (layout version 2). An older manifest loses the others as it is read, so a stuck table recovers. All commits of a node reserve their manifests from a quarter of the heap. Manifests of fewer files were rejected, because compaction merges only within one manifest.
- **Cost:** A filter on a later column prunes row groups, but no longer whole files.
- **Test:** `LargeRowArchiveTest.limitsTheStatisticsInManifestsOfAWideTable`.
