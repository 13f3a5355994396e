# A corrected file was loaded twice through a link to it

- **Found by:** an independent tester, which is a model.
- **How it showed:** A file was imported through a link to the file itself, corrected, and imported by its real path with `--changed-files=replace`. Both versions stayed.
- **Cause:** The ledger's path resolves only the links of its directory.
- **Fix:** An import also records and looks up the real path, if that is in the same partition. Without that condition, as a tester showed, one of two partitions that link to one file replaced the other.
- **Cost:** One more path in the ledger for such a file.
- **Test:** `ImportIntegrityTest.replacesAFileThatALinkAndItsRealPathBothName` and `loadsEachPartitionThatLinksToOneFile`.
