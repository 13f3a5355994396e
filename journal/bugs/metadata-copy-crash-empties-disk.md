# A crash during the copy of a full metadata disk could empty two disks

- **Found by:** a model that saw two nodes begin the copy within 0.3 s. The crash was not reproduced on separate processes.
- **How it showed:** A crash between the two renames of `replaceDatabase` left an empty disk. No write is lost, because the source is the newest disk, but two empty nodes form no quorum with it.
- **Cause:** The guard assumed that one node copies. Two do if their disks become writable one after the other.
- **Fix:** A start completes the second rename, so the replacement is atomic, however many nodes do it.
- **Cost:** None.
- **Test:** `DatabaseReplacementTest`.
