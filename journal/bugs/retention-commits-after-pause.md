# Retention removed rows after `pause_tiering` had returned

- **Found by:** an independent tester, which is a model.
- **How it showed:** A paused table went from 3,000 rows to 7.
- **Cause:** The pass read the flag only at its start, and the commit compared only the table's pointer.
- **Fix:** The compare-and-set of a retention pass or a tiering round also requires that the table has not been paused. Reading the flag again just before it would only shorten the interval.
- **Cost:** None.
- **Test:** `ArchiveCommitterTest.refusesRetentionAndRoundAfterPause`.
