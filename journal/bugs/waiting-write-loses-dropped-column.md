# A write that waited for a migration lost its value

- **Found by:** a tester, which is a model, on a running cluster.
- **How it showed:** An `INSERT` during the `COMMIT` of `UPDATE t SET new = old; ALTER TABLE t DROP old` succeeded, and its value was in neither column.
- **Cause:** After the lock, the write went on with its earlier definition of the table.
- **Fix:** A write with a value for a column that was dropped under a lock is `40001`, and an import fails. A Kafka batch is decoded again, so `unknown_fields` applies.
  The history of the catalog shows the lock, so no format changes. Refusing after every `DROP COLUMN` was rejected: a write can count as earlier than a drop that copied nothing.
- **Cost:** A drop older than `cut.retention`, or under the lock of an import, counts as copied. If some shards have such a Kafka batch, the error table also lists their records, and `rejected_count` omits the new errors.
- **Test:** `DestructiveCommitTest.writeFailsWithAValueForAColumnThatWasCopiedAndDropped` and `importFailsAfterAColumnWasCopiedAndDropped`; `KafkaSourceTest.pendingBatchTreatsACopiedAndDroppedColumnAsUnknown`.
