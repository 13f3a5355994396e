# A damaged summary index stopped a table's shared tiering rounds

- **Found by:** an independent tester, which is a model.
- **How it showed:** With two tiering nodes and a corrupt index of summaries, every round failed with `IndexOutOfBoundsException`.
- **Cause:** The task's node had the index cached. Its peer read it as empty, and returned a complete part without summaries.
- **Fix:** A part with another number of summaries than the task's node counts as incomplete, so the round commits without cells, and a backfill computes its days again.
- **Cost:** None.
- **Test:** `SummaryMaintainerTest.roundHasNoCellsIfOneOfItsPartsLacksThem`.
