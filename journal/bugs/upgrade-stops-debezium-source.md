# The upgrade from 0.4.0 stopped a Debezium source with a correct copy

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** With `snapshot.mode=no_data`, which the manual of 0.4.0 allowed, the source needed a reload seconds after the upgrade.
- **Cause:** Every problem of a repeated check counted as a change since the previous one, also that of a rule that the previous one lacked.
- **Fix:** Until a source of 0.4.0 has passed the current check once, a problem of its settings or definitions is an `error`, and it continues. DDL that has changed rows still needs a reload.
  Its stored identity has `isProvisional` until then.
- **Rejected:** Waiting. The source would be no more correct than it was, and Kafka's retention could delete its unread records.
- **Cost:** Sonmar cannot tell whether the setting has changed values, so the `error` leaves the reload to the operator. That includes a setting that is changed while the `error` shows.
- **Test:** `UpstreamCheckTest.aSettingThatAnEarlierReleaseAcceptedNeedsNoReload`.
