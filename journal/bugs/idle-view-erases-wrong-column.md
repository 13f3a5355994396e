# After `DROP COLUMN`, an erasure subtracted another column from an idle panel

- **Found by:** an independent tester, which is a model.
- **How it showed:** A panel over history was not refreshed for 45 s, during which a column was dropped and rows were deleted. After a second `DELETE`, every refresh returned a sum of 399,000, and a scan 498,000.
  A view that workers restored after a column was dropped in their absence filtered and summed other columns, with no erasure.
- **Cause:** The background step paired the view's plan with the table's newest definition. Segment stores translate column indexes, but the scan of an erasure's rows does not. The starts of restored views made the same pair.
- **Fix:** Background work takes a newer cut only if the plan's columns have the same indexes and types there.
- **Cost:** If a column is dropped or widened, and the table's content changes, while a panel is idle, its next refresh may compute it again.
- **Test:** `IdleViewTest.idleStepNeverPairsAPlanWithOtherColumnIndexes`.
