# A repeated Debezium snapshot deleted the rows that users had inserted

- **Found by:** a review of release 0.4.0 by a model.
- **How it showed:** An acknowledged `INSERT` into a source's table disappeared at the end of a repeated initial snapshot, even with `ambiguous_snapshot = 'keep'`.
- **Cause:** The source deleted every row that was not written since the snapshot's start. A row does not record who wrote it.
- **Fix:** It deletes only the rows whose keys have an event in the topic (`TopicKeys`). If others remain, it waits for `ambiguous_snapshot`.
- **Rejected:** Refusing other writes to the table, which breaks an import before `snapshot.mode=no_data`, and does not cover existing rows. Always waiting for a decision, which stops a source at each restart of Connect during its first snapshot.
- **Cost:** A snapshot that lacks rows reads the topic again, once for each 2^20 of them, with two more scans of the table each time. If retention has removed their events, the source waits for its owner.
- **Test:** `DebeziumSnapshotTest.aRepeatedSnapshotDeletesNoRowOfAUserWithoutADecision`.
