# A Debezium copy missed the rows of an attached or truncated partition

- **Found by:** a review of the check, by a model.
- **How it showed:** After `ATTACH PARTITION` with rows, or `TRUNCATE` of one partition, the source continued with a different copy.
- **Cause:** Neither has an event. The check compared only OIDs and file nodes, in which an attached partition resembles a new one, and a truncated one a vacuumed one.
- **Fix:** A new or rewritten partition stops the source unless the database proves it harmless. A new one is harmless if it has no pages, or if a column's catalog row still has the `xmin` and `cmin` of the
  table's creation, since `ATTACH` updates them all. A rewritten one is harmless if it has a row older than the previous check. A detach and a second attach change the `xmin` in `pg_inherits`.
- **Rejected:** Comparing the rows' `xmin` with that of the attach, because a transaction with a later ID can load the table first. Comparing all keys, which is exact but reads the whole table.
- **First attempt:** It examined only partitions that the previous check had seen, and none of a table that had lost all rows. A tester, which is a model, found reloads that it missed, and unlogged tables. Now every rewritten relation needs the proof.
- **Second fix:** A partition that is created and dropped between two checks leaves no catalog row, and one that is truncated in the transaction that created it keeps its file node. `NewRowCheck` looks up each written key of a partitioned
  table once, 1,000 to a query, and counts it as verified only if the stored identity has every partition. An absent key then needs the same proof as one after an emptied snapshot. The verified offsets are in memory, so a task's start looks up all keys.
  Rejected: looking up keys only when the statistics of `pg_inherits` count a deletion. They lag, are reset by a crash, and do not exist on a standby.
- **Cost:** Some harmless cases need a reload: an empty table that is attached and written before the next check, `VACUUM FULL` of an empty relation, `pg_repack`, and an `ALTER TABLE` that rewrites a column that is not copied.
- **Test:** `UpstreamCheckTest.aPartitionThatGainsOrLosesRowsWithoutEventsIsDetected`, `DebeziumCheckTest.aPartitionThatLosesItsRowsBeforeAnyCheckIsDetected`.
- **On real processes:** A model that did not write the second fix ran it once with PostgreSQL 15, Kafka Connect 4.3 and Debezium 3.7. A new partition was dropped, detached, truncated in its creating transaction, or dropped with one row
  among 49,001 other new keys. Each source stopped after 116 to 123 s. Two right copies, one of them under deletes and moves between partitions, continued for 270 s and were equal.
  Without `NewRowCheck`, the four wrong copies continued with no `error`, and the three cases of `DebeziumCheckTest` that expect a reload failed.
