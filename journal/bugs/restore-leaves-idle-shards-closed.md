# A restore left idle shards closed

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a second restore, which reported no loss, the shards without a write since the first one refused to open.
- **Cause:** A shard's end came from the first commit record, from parts and from floors. Once that record was trimmed, an idle shard had none of them, and was rebuilt at index 0.
- **Fix:** A shard's next index is at least its position in each record of the backup.
- **Cost:** None.
- **Test:** `CorruptIndexRestoreTest.shardThatWasIdleSinceAnEarlierRestoreTakesWrites`.
