# A repair installed the partial copy of a metadata database

- **Found by:** the tester of the [atomic replacement](metadata-copy-crash-empties-disk.md), which is a model. That fix caused it.
- **How it showed:** A node was killed while it downloaded a database. When it later discarded a corrupt disk, it failed to start with "No snapshot found".
- **Cause:** A start took any copy in `transfer` for a verified one.
- **Fix:** A copy is renamed once it is verified. Only such a copy is installed, and a start that still has its database deletes it.
- **Test:** `DatabaseReplacementTest.repairDoesNotInstallAnInterruptedDownload`, which fails without the fix.
