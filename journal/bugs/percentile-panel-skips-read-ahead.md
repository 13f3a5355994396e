# A percentile panel logged an exception instead of reading its history ahead

- **Found by:** a tester, which is a model.
- **How it showed:** Workers logged `percentile_disc has no partial state`. No answer was wrong.
- **Cause:** `TableDemand` planned the cube from the panel's aggregates, and not from those of the view's state, as the cube's owner does.
- **Fix:** It plans from the state.
- **Cost:** None measured.
- **Test:** `TableDemandTest`.
