# A client could choose the now() by which a view hides rows

- **Found by:** it was a documented exposure.
- **How it showed:** With a grant on only a view of `publish_at <= now()` or `valid_until > now()`, a token with another timestamp, a cut by time or a saved cut showed hidden rows.
- **Cause:** A view's `now()` was always the timestamp of the cut.
- **Fix:** If the client has chosen the cut, and the view reads a table that the user cannot read whole, `ViewTimeRewriter` gives it the current time, as a [policy](policy-uses-time-of-old-cut.md) has. Other readers, and all fresh cuts, keep their plans.
  Signed tokens were rejected, since a genuine old token or saved cut shows expired rows as well. Doing this only with `security_barrier` was rejected, since the default would stay unsafe.
- **Cost:** For such a user, a rerun of a view with `now()` can return other rows, and runs one more constant query. Its panel stays incremental: at a new token for each refresh, the median was 7.8 ms, and 4.4 ms for a superuser (100 refreshes of 200,000 rows, one run on a shared 32-core machine).
- **Test:** `AccessControlTest.hidesTheRowsOfAViewByTheCurrentTime`.
