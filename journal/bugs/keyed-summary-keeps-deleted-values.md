# A keyed table's summary kept the values of deleted rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `sonmar.tier`, `sonmar.compact` and twelve times `cut.retention`, four cell files had a deleted customer's email.
- **Cause:** A delete adds a cell that queries subtract. No merge cancels it against the added cell, and `sonmar.compact` touched no cell.
- **Fix:** `sonmar.compact` removes the days that have such a cell from the summaries, as an erasure does, and the backfill computes them from the live rows. The purge of a paused table, which was skipped, uses the same step.
- **Rejected:** Subtracting in a merge needs an inverse for each state, and a sum would keep the scale of a removed value.
- **Cost:** After `sonmar.compact` on a keyed table, queries scan the days with updated or deleted rows until the backfill has passed them. Not measured at scale.
- **Test:** `KeyedSummaryTest.purgeLeavesNoCellOfARemovedRow`.
