# Two overlapping commits of a copy and `TRUNCATE` both stored their copy

- **Found by:** the tester who checked this release's change, which is a model. No release has the bug.
- **How it showed:** The second got `40003`, and each row was in the target twice.
- **Cause:** A table's write lock was not exclusive, and the check under it did not notice a `TRUNCATE`.
- **Fix:** A commit waits for the earlier locks of its tables, and then fails with `40001` if one was truncated.
- **Cost:** None.
- **Test:** `IdempotencyKeyTest.overlappingCopiesBeforeATruncateStoreEachRowOnce`.
