# A raised delete.retention.ms hid an expired tombstone

- **Found by:** a review of release 0.4.0 by a model.
- **How it showed:** A tombstone expired while the source was paused, and the retention was raised before it resumed. The deleted row stayed, with no `error`.
- **Cause:** `CompactionGuard` compared the source's age with the current setting.
- **Fix:** The progress has the lowest setting that the task has seen. A higher one counts once the task has read all that was written before it saw that.
- **Cost:** A source whose retention was raised during a pause, in time, needs a reload if it meets a gap. Kafka does not record when a setting changed.
- **Test:** `DebeziumSourceTest.aRetentionThatIsRaisedAfterATombstoneHasExpiredDoesNotCount`.

## What remains

- A setting that was both lowered and raised while the task did not run.
- A tombstone without a delete event, within a Kafka transaction. It leaves a gap of one offset, as a marker does, and a consumer sees neither control batches nor producer IDs. Counting each such gap as a loss
  [stops every transactional topic](debezium-marker-stops-source.md) that is behind. Debezium sends a delete event before each tombstone, and the check refuses a transform that could drop it.
  `DebeziumSourceTest.aTransactionsTombstoneWithoutADeleteEventIsNotLost` is expected to fail.
