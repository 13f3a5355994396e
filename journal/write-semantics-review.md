# Recorded limits of writes, tried again

Each was run on Sonmar. The first two also ran on PostgreSQL 15.18, with the same two sessions.

## A load of a new table, and then a `DROP` of the old one

| Another session inserts into the old table | Sonmar | PostgreSQL |
| --- | --- | --- |
| Before the `DROP` | Acknowledged, and dropped | The same |
| After the `DROP`; the block then gives the new table the old name | Acknowledged and kept; the block gets `40001` | It waits, and goes to the new table |
| After the `DROP`; the name stays free | Acknowledged, and dropped | It waits, and gets `42P01` |

Only the last row loses a row that PostgreSQL refuses. Its result is that of the first row: the write is acknowledged before the `COMMIT`, and ordered before the block.
A `40001` there was rejected. It would save no row that arrives a moment earlier, and a table with a steady writer could not be dropped in such a block.
`ConcurrentMessageTest.writeBesideAnUncommittedDropPrecedesItsBlock` shows that order. It did not exist if [a read followed the `DROP`](bugs/drop-before-read-splits-concurrent-write.md).

## Scans that stay at the cut after a conflict

`SET v = (SELECT max(v) FROM t) + 1` overwrote the concurrent value, and two sessions claimed one job through a `LIMIT` subquery with a join. PostgreSQL at `READ COMMITTED` gave the same rows and counts in both.
Its remedy, `FOR UPDATE`, is refused here and not ignored; a condition on the target works in both. Unchanged.

## Partial updates out of order (open)

Version 3 sets `b`, and a late version 2 that sets `a` is skipped whole. With one version for a row, that request equals the repetition of a version 2 whose `a` version 3 has overwritten.
So applying it restores stale values, and refusing it fails every replay of a topic. A fix needs a stored version for each column, and a place for an update that precedes its row.
That changes the log, the archive and what Iceberg readers see, and was not built. `VersionColumnTest.partialUpdatesOfDifferentColumnsApplyInAnyOrder` is expected to fail.

## A row count before the key, and jobs of several transactions (open)

[transaction-semantics](transaction-semantics.md#what-no-protocol-can-remove) shows that these retries equal runs that need the other result. An error at `COMMIT` for a count that differs from the recorded one was considered:
the retry of `BEGIN; DELETE; load with a key; COMMIT` nearly always has another count, so the recommended reload would fail although its rows are right. The four tests of `SeveralTransactionRetryTest` are expected to fail.
