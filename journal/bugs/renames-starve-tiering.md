# Frequent renames kept a table from being tiered

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** Two tables that exchanged their names more often than `tiering.interval` got no snapshot.
- **Cause:** The fix of the lag's label restarted a table's task at each rename, and so its timer.
- **Fix:** The task continues, and only its gauge is replaced.
- **Cost:** None.
- **Test:** `TieringNodeTest.lagFollowsARename`.
