# A panel ignored a comparison of a function of time with itself

- **Found by:** a tester, which is a model.
- **How it showed:** With a NULL parameter, `shift = coalesce($1, shift)` counted 960 rows once and 1,440 from the second execution. `shift` was a `CASE` of the time column without `ELSE`.
- **Cause:** A view took a time comparison that is false at no time for true, and removed it. `e = e` is never false, but is NULL where `e` is.
- **Fix:** A comparison is a time condition only if it is NULL for no other reason than a NULL time. That excludes equal operands other than the column, and a NULL bound. Such a comparison is an ordinary filter.
- **Cost:** None measured. A panel with such a comparison of `now()` scans.
- **Test:** `RefreshRuleTest.comparisonOfANullableFunctionOfTimeIsNoWindow`. A bound that alternates with NULL gave no wrong answer without the fix.
