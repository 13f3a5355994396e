# Hot keys

## Problem

`UPDATE` reads at a cut and appends on condition that its key is unchanged. Blind upserts that arrived faster than one read
made it lose every round, until it failed with `40001` after a minute. Without any upserts, 16 sessions on one key managed 46
updates a second: each paid a read, a refused append, a backoff, a second read and an fsync, the last four under the key's lock.

## Starvation

| Option | Verdict |
| --- | --- |
| Acknowledge an update that a later upsert has overwritten, without writing it | Not built. No cut would contain the update, and the leader knows only key hashes. |
| Evaluate the update on the leader | Not built. Log nodes have neither rows nor SQL, so that a query cannot slow an acknowledgement. |
| The leader refuses other writers for a while | Not built. Each refusal makes the client reread ZooKeeper, and overlapping reservations could starve a large batch. |
| The leader queues other writers behind a reservation | Chosen |

`KeyQueue` is first come, first served, so a delayed batch waits only for claims that preceded it. A delayed append is
indistinguishable from a slow network, so safety does not depend on the queue. A gateway asks for a reservation only after a
conflict, and only for a part that cannot be split further; otherwise a bulk `UPDATE` would stall the table's ingest. The cost: if
the owner dies, or finds that its row no longer matches, the key's writers wait for the timeout (about 50 ms a round, at most 1 s).

## Throughput

`bench ingest --mode update --keys 1`, 16 clients, one run each on 8 cores of an overloaded machine. The load differs between the
runs, so the table shows a direction and not a ratio.

| Change | Updates/s | Load average |
| --- | --- | --- |
| No backoff, and no doomed first append after waiting for the lock | 58 | 57 |
| Waiting statements are evaluated on top of each other and share one entry (`StatementCombiner`) | 141 | 183 |

The first change was expected to give about 300. It still needs four sequential round trips for each update, and on a busy
machine each waits for the scheduler. The second replaced it. Statements with an idempotency key, inside `BEGIN`, or with a
join are not combined.
