# The check for deferrable keys skipped the delete of an ordinary key

- **Found by:** a tester, which is a model, with PostgreSQL 15, Debezium 3.7 and `PartitionRouting`. It is a regression of 351c737e, which no release has.
- **How it showed:** 36 of 160 deleted rows stayed, and the source reported a `DEFERRABLE` key that did not exist.
- **Cause:** `DuplicateKeyCheck` took the events that it had seen for all events of the key. The delete of the key's former row was still on its way to another partition, so a create seemed to follow an existing row.
- **Fix:** A finding counts only if the brokers say that the topic has one partition. Two events are compared only if every offset between them has a change of a known key,
  because a `TRUNCATE` misled the check in the same way, and an event that compaction has removed could too.
- **Rejected:** Trusting a record that is in the default partition of its key: routing can put it there as well.
- **Cost:** A deferrable key is undetected in a topic with several partitions, and across a `TRUNCATE`, a compacted offset or a Kafka transaction marker. A batch with a finding makes one metadata request.
- **Test:** `DebeziumFidelityTest.aDeleteIsAppliedIfAnotherPartitionMayHaveEventsOfItsKey` and `aCreateAfterATruncationDoesNotFollowAnExistingRow`. No test compacts the offsets in between.
