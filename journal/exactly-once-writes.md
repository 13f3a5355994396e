# Exactly-once writes

## Problem

A write spans shards that commit independently, and its gateway can die between them. A retry on another gateway must add
exactly the missing parts. `UPDATE` has the same problem twice over, since its rows depend on what it read.

## Decisions

**A retry rebuilds the same parts.** Shards deduplicate by (key, part number), which is sound only if part 3 has the same rows
in every attempt. Chunks therefore end at a byte count computed from the values, not at batch boundaries, which depend on the
network and on workers. A table without a bucket key takes its bucket from the key's hash. For rows from a client, the digest
covers the encoded parts instead of the body: if a later version splits differently, the retry is refused instead of doubled.

**The cut is pinned only if the statement reads a table.** `VALUES (now())` needs just the registered timestamp, so its retry
works after `cut.retention`. A statement that reads a table records its final row count instead, at the cost of one more commit.

**A conditional part keeps its identity across evaluations.** The first design gave each round of conflicts new part numbers
and registered each round's cut. Reasoning broke it before it was built. A conflict can come from an uncommitted entry that a
failover then discards, so a second attempt can commit round 0 while the first is in round 1; the first then conflicts with that
write, evaluates on top of it, and increments twice. With one identity per key set, the shard commits one evaluation, whichever it
is. A part that has become empty is still appended, or a later retry could fill it. The cost: such parts cannot be split, so
only writes without a key split a refused part in four to isolate a hot key.

**Hot keys: a local queue and a shrinking backoff.** Purely optimistic retries let N sessions do N evaluations per commit. A
fair lock per key stripe makes that two per statement on one gateway. Between gateways one writer always wins, and the
backoff shrinks with each lost round. This does not help an `UPDATE` against a stream of blind upserts to its key that arrive
faster than one cut round and read: it fails with 40001 after `ingest.conflict-timeout`. That needs a reservation on the leader,
which [hot-keys.md](hot-keys.md) added; the backoff is gone.

**After a failure, wait for the parts in flight.** Returning the first refusal at once would report "nothing written" while
another shard commits. A retry that finds its key registered starts as "possibly written".

**One request at a time may leave the memory pool.** Requests hold their rows until all are validated, so plain backpressure
deadlocks once two half-read requests fill the pool. Reserving the maximum up front would admit one request at a time, and COPY
has no length. Rows are compressed as they arrive, so the limit applies to the compressed size.

**Coalescing has no timer.** A small write is sent at once unless two entries of its table and shard are in flight; those that
wait share the next entry. Writes with a key or a condition keep their own entries.

**DML sees the transaction's buffered rows.** Refusing `UPDATE` after any buffered write would break every JDBC or psycopg batch
of updates. The statement runs over the cut without the buffered keys, and again over the buffered rows. At the commit it
conflicts with the transaction's earlier statements, and the ordinary re-evaluation produces the right rows.

## Measured

One request of 2M rows (8 columns, random keys, 4,096 buckets, 16 shards) from memory into a log stub that acknowledges at
once, so the network and fsync are excluded. AMD EPYC, JVM sized for 4 processors, on a shared 32-core machine at load 23; three
runs after two warm-ups. Parsing runs on the request's thread; routing and compression run on others.

| Format | Input bytes a row | M rows/s | M rows per CPU second |
| --- | --- | --- | --- |
| Arrow | 68 | 3.15, 3.00, 4.26 | 1.65, 1.46, 2.06 |
| CSV | 80 | 1.58, 1.54, 1.68 | 1.15, 1.13, 1.12 |
| JSON Lines | 176 | 0.95, 0.83, 0.74 | 0.77, 0.69, 0.60 |

Entries hold 18 bytes a row. Later work is in [ingest-cost.md](ingest-cost.md).
