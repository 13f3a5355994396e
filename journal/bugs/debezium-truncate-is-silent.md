# A `TRUNCATE` of the source table was not reported

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the documented settings, the truncated rows stayed, and nothing was rejected.
- **Cause:** Debezium's `skipped.operations` defaults to `t`, and the manual did not require `none`.
- **Fix:** The manual requires it. No reader can detect the default: the connector emits nothing, the events' schema is the same with both values, and LSNs have gaps anyway.
- **Cost:** None.
- **Test:** `DebeziumEventsTest.eventsThatCannotBeAppliedExactlyAreRejected` runs Debezium with the setting. No test can fail without a change of the manual.
