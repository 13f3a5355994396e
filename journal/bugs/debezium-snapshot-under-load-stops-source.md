# A Debezium source stopped on the snapshot of a busy table

- **Found by:** a tester, which is a model. It was a regression of the order by position.
- **How it showed:** With `PartitionRouting`, a transaction that was open at the start of the snapshot moved a key. The source stopped with an unknown order, also after a new snapshot.
- **Cause:** The change had a lower LSN than the snapshot, and a later timestamp. Every such contradiction counted as unknown.
- **Fix:** A streamed change follows a snapshot's read if it was sent after that read, and after the database's time of the snapshot. The second condition excludes an old change from before a step of the producer's clock.
- **Cost:** None.
- **Test:** `DebeziumOrderTest.aChangeThatIsStreamedAfterASnapshotFollowsIt`.
