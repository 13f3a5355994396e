# UPDATE and DELETE without a primary key

## Problem

A retailer must erase one customer's events, and take back a bad batch. Append-only tables refused both. They carry the main job, so their read path must not get
slower for it, and one `DELETE` must not restart the dashboards: a cold start takes more than a minute at 1M events/s.

## Options

| Option | Result |
| --- | --- |
| Delete records in the log, as on a keyed table, with the row's identity as its key | Rejected. Each file scan would need the tails, which scanners do not have. Cubes and summaries add the log to states that cannot subtract. The erased values would be logged once more, and deleting a day would write a record for each row. |
| A predicate in the catalog, which every reader applies | Rejected. Iceberg readers would not see it, a predicate with a join has no stable meaning, and each scan pays until the purge. |
| Rewrite the files in the statement | Rejected as the first step. One row costs a file of 2M rows, and a batch of requests rewrites each file many times. |
| Deletion vectors in a snapshot that the transaction commits, and a later rewrite | **Chosen.** Scans and Iceberg readers already apply the vectors, and a pending catalog change already commits with log records. |

## The commit

1. The statement runs at a cut, and collects the identity and time of each row. An `UPDATE` buffers its new rows as any insert does.
2. At the commit, the gateway has the table tiered if one of those rows is only in the log. So no tail ever has an erased row, and no reader of the log changes.
3. It takes the table's erasure lease, finds the rows in the head snapshot by their times and identities, and writes the next snapshot.
4. That pointer is a pending catalog change, and the transaction's commit record is its barrier.

Identities survive tiering and compaction, so after a concurrent commit only the new files are searched, and the snapshot is [written again](archive-conflicts.md). A missing row is the only conflict.
A statement whose count the client has not seen then runs again under the lease; anything else fails with `40001`.

A `DELETE` by time would list billions of identities. The workers count its rows instead, with the highest offset in each bucket, and then count all rows from the earliest to the latest of
those times. Equal counts prove that the statement selects a range, whatever its predicate is. The files within the range are dropped unread, and the offsets spare the rows that arrive after the cut.

The snapshot of an `UPDATE` has its deletes but not its new rows, which are in the log. I had missed that this shows half a transaction to Iceberg readers. The REST catalog now tiers first, as it does after a reload.
That rule was too narrow, since [any earlier row in the log](bugs/iceberg-delete-precedes-earlier-insert.md) has the same effect.

## Panels

An import discards the views and partitions of its times. One customer's rows span all times, so that rule would make each erasure a cold start. The commit therefore copies up to 1M rows to a file beside the table.

Define the new content at *any* log positions as the old content minus that copy, as a signed multiset. A row that lies beyond the positions counts as -1 until the log adds it. Then every
change set stays valid. A view subtracts the aggregate of the copy in its next step, and a partition takes it as a removal segment, which the next rewrite cancels by value. Append-only segments have no
identity column; adding one would cost memory on every table.

The first version of that cancellation passed its tests and was wrong: `EncodedBatch.selectRows` overwrites its index array, and I read the array again. The fault test's new stream found it
in its first run, once a worker died and the standby started a view from its partitions. Steps of an existing view never read those rows.

Cubes and summaries cannot subtract a minimum, so they lose the affected times and days, and compute them again.

A store and its successor share their segments for up to 2 s. The budget counted both, which would have evicted half of a full window at each erasure, and at each import too. A superseded store no longer counts.
Its running loads are still lost, so erasures that follow each other within a second delay a cold start.

## Imports

A repeated import reloads a file whose rows are missing, on the assumption that retention has removed them. That would undo an erasure every night. The ledger now records which sources existed at the last erasure, and those are
only reported. A changed file and a concurrent reload [needed the same check](bugs/import-reload-restores-erased-rows.md). Recording the exact sources would need the identities of the files that a `DELETE` by time drops unread.

## The bytes

The tiering task records two steps in the snapshot's erasure log. It purges the files once for all erasures of `tiering.purge-delay`. It records the removal only after it has checked the stored snapshots, the log's trim positions
and the offloaded segments, and has swept the table: an attempt that lost a conflict leaves copies that nothing refers to.
Testers later found copies in [a keyed table's cells](bugs/keyed-summary-keeps-deleted-values.md), [beside saved cuts](bugs/saved-cut-blocks-erasure-removal.md) and [in an idle log](bugs/idle-log-keeps-erased-rows.md).

## Measurements

One run through psycopg, with all 11 processes (2 workers, `--heap 16GiB`) on 8 cores of a host that other jobs overloaded. The large table had 40M archived rows in 20 days. It received up to 50,000 rows/s,
while 4 clients refreshed 100 panels with a p99 of 11 ms.

| Statement | Rows | Time | Panels in the next 4 s: p99, maximum |
| --- | --- | --- | --- |
| `DELETE` or `UPDATE` on an idle table of 1,000 rows | 1 | 0.25–0.39 s; the first 0.9 s | |
| `DELETE` of a customer, 3 times | 40 | 0.5–0.8 s | 9–12 ms, 130 ms |
| `UPDATE` of a customer | 40 | 0.45 s | 22 ms, 59 ms |
| `DELETE` of a customer with recent rows | 613 | 1.1 s | 12 ms, 22 ms |
| `DELETE` of a batch in every day | 400,000 | 3.9 s | 14 ms, 36 ms |
| The same, above the limit of the copy | 2M | 3.6 s | 184 ms, 1,754 ms |
| `CALL sonmar.compact`, which purged the table's 8 erasures | | 9.8 s | |

All 32 sampled panel results equaled uncached scans at their cuts. A `DELETE` of 5 days took 133 s, which is not a usable figure: the host's load average was in the hundreds,
and ZooKeeper and the log lost their leaders meanwhile. The statement still succeeded, with a count of 9.4M rows.

Not measured: that statement on an idle host, and the main job at 1M events/s beside erasures. Only Iceberg's Java reader has been run on an erased table.
