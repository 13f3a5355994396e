# An import mixed two versions of a file

- **Found by:** an independent tester, which is a model.
- **How it showed:** A file that was replaced during the import gave 1.2M rows of one version and 10.8M of the other.
- **Cause:** The footer and the digest were read once, and the path was opened again for each chunk.
- **Fix:** `StableFile` compares the file's inode, size and modification time after every read, and fails the import before that file is committed. Keeping every file open was rejected: an import may have more files than descriptors, and that would not notice a write in place.
- **Cost:** One `stat` for each column chunk.
- **Test:** `ImportIntegrityTest.refusesAFileThatIsReplacedDuringTheImport`.
