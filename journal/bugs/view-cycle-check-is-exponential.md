# The cycle check of CREATE OR REPLACE VIEW took exponential time

- **Found by:** an independent tester, which is a model.
- **How it showed:** From the code: it followed every path through the dependent views.
- **Cause:** It did not record the views that it had visited.
- **Fix:** A breadth-first traversal.
- **Cost:** None known.
- **Test:** `SchemaEditorTest.checksEachDependentViewForACycleOnce`.
