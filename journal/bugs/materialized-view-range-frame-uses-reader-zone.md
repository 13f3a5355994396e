# A materialized view added the days of a RANGE frame in the reader's time zone

- **Found by:** an independent tester, which is a model.
- **How it showed:** A rolling sum that was created in New York lost a day at the end of daylight saving time for a reader in UTC.
- **Cause:** `ViewZoneRewriter` rewrote only expressions, but window frames and `generate_series` add intervals in their operators.
- **Fix:** A frame's bound and a series carry the view's zone.
- **Cost:** None measured.
- **Test:** `MaterializedViewTest.framesAndSeriesAddDaysInTheCreatorsTimeZone`.
