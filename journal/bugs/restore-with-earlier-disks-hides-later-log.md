# A restore with the disks of an earlier log dropped the later one silently

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** It reported "No acknowledged write is lost", with 100 of 1,000 rows.
- **Cause:** It considered only the log of the disks.
- **Fix:** A log that was restored from that one and has run is a possible loss, which is reported and needs `--allow-data-loss`.
- **Cost:** None.
- **Test:** `RestoreRehearsalTest`.
