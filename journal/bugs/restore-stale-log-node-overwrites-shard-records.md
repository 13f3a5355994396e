# A log node that was paused during a restore overwrote the restored shard records

- **Found by:** an independent tester, which is a model.
- **How it showed:** When it resumed, inserts that had been acknowledged after the restore disappeared.
- **Cause:** Only ZooKeeper sessions checked the log ID. The hedged path to the epochs did not, nor did requests between nodes, and a restore starts the records' versions over.
- **Fix:** Every request frame has a hash of its sender's log ID, which the server compares before any handler runs. A field in each message was rejected, since a new message could omit it.
  Metadata nodes outlive the change of ID, so a request for an epoch names the log, and its transaction checks that. A node that finds another log's metadata exits.
- **Cost:** 4 bytes in each frame, and one more read for each access to an epoch.
- **Test:** `LogBindingTest`, `RestoreExclusionTest.epochsRefuseTheRequestsOfAnotherLog`.
