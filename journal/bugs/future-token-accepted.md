# A token with a future timestamp was accepted

- **Found by:** an independent tester, which is a model.
- **How it showed:** A role edited the timestamp of a token, and read rows that `publish_at <= now()` was to hide for seven days.
- **Cause:** A token has only a checksum, and its timestamp had no upper bound.
- **Fix:** A token more than a minute ahead of the cluster's clock fails with `22023`, unless its cut is saved. A gateway's own timestamps can be that far ahead after a step of the clock.
  Policies [do not use a token's time](policy-uses-time-of-old-cut.md) at all.
- **Cost:** A token from a clock that was far ahead is refused after the correction.
- **Test:** `LogCutResolverTest.refusesATokenWithAFutureTimestamp`.
