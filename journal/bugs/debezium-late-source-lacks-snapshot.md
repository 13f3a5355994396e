# A checked Debezium source lacked rows if its topic had lost the snapshot, or its connector the slot

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** A source that was created after the topic's retention had deleted the snapshot had only the rows that changed since, with no `error`. With `snapshot.mode=no_data`, a lost slot and a reset
  of the offsets dropped changes silently. A connector whose task had failed left its source `streaming` with `lag` 0.
- **Cause:** `earliest` was taken for the whole topic. The check accepted `no_data`, and did not read the connector's status.
- **Fix:** `CREATE` refuses `earliest` if a partition starts above 0. The check requires `snapshot.mode=initial`, with which a reset repeats the snapshot. A connector that is not running at three checks in a row is the task's `error`.
- **Cost:** A connector with `no_data` must be changed; with stored offsets, `initial` takes no snapshot. A topic that has lost only events before a later snapshot needs explicit offsets.
- **Test:** `DebeziumCheckTest.aTopicThatHasLostItsFirstEventsNeedsAnExplicitStart`; `UpstreamCheckTest.aSettingThatLosesChangesIsNamed` and `aConnectorThatDoesNotAnswerOrRunIsAnErrorUntilItDoes`.

## What remains

A topic that never had the snapshot, because it was created again or the table was added to a running connector, has the events of a table that was empty at its snapshot. So has a source with `start = 'latest'` whose owner takes none.
Only the rows can show that. Counting them scans the source table, and a lookup from the source table to the copy needs each key type's conversion; neither was built.
`DebeziumCheckTest.aTopicThatNeverHadTheSnapshotIsRefused` is expected to fail.
