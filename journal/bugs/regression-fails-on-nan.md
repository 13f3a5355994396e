# `corr`, `covar_*` and `regr_*` failed on NaN and infinity

- **Found by:** a model's trial as a user.
- **How it showed:** One such value failed the query with `0A000`, where PostgreSQL returns NaN.
- **Cause:** These aggregates are computed from exact `numeric` sums, and `numeric` has no such values.
- **Fix:** They count as 0 in the exact sums. A floating-point sum of only those values overrides the results that depend on them.
- **Cost:** One more filtered sum for each floating-point argument; not measured.
- **Test:** `PostgresComparisonTest` compares all 12 functions, in `analytics.sql`.
