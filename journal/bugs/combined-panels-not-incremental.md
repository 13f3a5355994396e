# The manual said that all kinds of composite panel combine

- **Found by:** an independent tester, which is a model.
- **How it showed:** Nine panels that combine documented kinds scanned, or computed a new view, at every refresh. Their answers were right.
- **Cause:** Only the outermost aggregation has a derived form over mirrored joins and a moving time. Top rows, windows, lists, grouping sets and `sum(DISTINCT x)` need one large scan, and a mirrored input has no view if its filter has a moving time.
- **Fix:** None of the behavior: each combination needs a new kind of view. Nine results over six inputs were measured, and 33 of the 54 are computed again. docs/dashboards.md now has that table in place of "The kinds combine".
- **Cost:** Those panels cost what they do without the cache.
- **Test:** `CombinedPanelsTest` reads the table from the manual, and fails if a cell is wrong in either direction. Its `everyCombinationIsIncremental` is expected to fail, and the README lists the bug as a known issue.
