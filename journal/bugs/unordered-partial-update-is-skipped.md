# A partial update that arrived out of order changed nothing

- **Found by:** a review of [the design](../version-column.md).
- **How it showed:** After an update of `b` with version 3, one of `a` with version 2 was acknowledged and lost. So was an update before its key's row.
- **Cause:** A row has one version for all its columns, and a change below it was skipped as if it were superseded.
- **Fix:** A write applies each key's changes in version order, and skips an update only if no value is lost. It refuses any other with `23000`, also in a replay. A Kafka task moves those records to its error table, in the batch's commit.
  A retry with a committed idempotency key stays a duplicate.
- **Cost:** An update that a stored later change has really superseded is refused too, as is one after a delete, and an HTTP request fails whole. A Kafka batch with such records is decoded and evaluated again.
- **Later:** [A whole row or a delete after a later partial update](whole-row-after-partial-update-is-skipped.md) was still skipped.
- **Test:** `VersionColumnTest.partialUpdateOutOfOrderIsRefused`, `partialUpdatesOfOneRequestApplyInAnyOrder`, `concurrentPartialUpdatesAreAppliedOrRefused` and `retryOfAnOvertakenUpdateIsADuplicate`; the versioned table of `KafkaSourceTest`.
