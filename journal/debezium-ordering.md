# The order of Debezium changes

## Problem

Tasks read partitions independently, which keeps a key's order only while the key stays in one partition. It moves when the topic
grows, and also when its bytes change: `JsonConverter` puts the key's schema in them, so widening `integer` to `bigint` moves it.
With PostgreSQL 15, Kafka Connect 4.3 and Debezium 3.7, a topic grown from 1 to 2, 3 and 7 partitions, with one such change of type,
held 52,172 records for about 2,500 live rows. A `diff` of the two tables had 1,837 lines, and every task showed no lag.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Keep each row's LSN, and write only newer changes | Deleted keys need a version for ever, a tombstone has no LSN, and every write becomes conditional. |
| Read the old partitions to their end when the count changes | It misses growth before the source existed, a producer that learns of the growth minutes later, and a changed key schema. From 2 to 3 partitions, keys also move between the old ones. |
| Stop the source | The user must take a new snapshot, although the topic has all that is needed. |
| Every task reads all partitions and keeps its share of the keys | It multiplies the traffic, and most bytes are schemas. |
| **One task merges the partitions by timestamp** | One gateway does all the work, and a partition without a leader stops the others. |

A connector has one producer, so timestamps give the order of sending, for tombstones too. The same topic then gave no difference,
both read live and as a backlog. The live source had started with two tasks in the previous format.

The cost is throughput. `FeedBenchmark` loaded 1M events at 182,000, 167,000 and 155,000 a second with four tasks, and at 44,000, 35,000
and 53,000 with one. Both ran on 24 cores of a machine with a load average of 70 to 100, and not alternately. A first guess was that
its records, which have no key, pay for the second read below. With keys it gave 50,000, 42,000 and 55,000, so that is not the main
cost. No profile was taken. Each batch of 4 MiB, about 1,400 events, waits for a cut, a metadata write and an append.

## Late changes

A merge cannot order two changes within a millisecond, or wait for one that the producer is still retrying. `LateChangeFilter` drops
a change if another partition has a later one of its key. A cache of recent keys would be lost with the gateway, so it reads the
earlier records from Kafka again, from the batch's first timestamp. Doing that for every batch is quadratic when one partition is far
behind. It therefore does so only if a record of the batch is not where the default partitioner would put it now.

Not covered: a change that is both late and sent just before its key's schema changed, and a Connect worker whose clock steps back
across the moment at which a key moves.

## Tombstones

Applying them fixes a pause shorter than `delete.retention.ms`. After a longer one, the delete has left nothing but a missing offset.
`CompactionGuard` stops the task when both hold. Transaction markers also leave gaps, so it may stop a task that lost nothing.

## Lost values

For an unchanged large `float8[]`, `numeric[]`, `smallint[]`, `timestamptz[]` or `bit varying`, Debezium sent NULL, as it did for
`numeric` in its default decimal mode. Rejecting every update with such a NULL would reject true NULLs too, so the manual requires
`REPLICA IDENTITY FULL`.

## Since then

Timestamps [no longer decide](debezium-fail-closed.md) the order, and the gaps above are closed or reported. See [positions](bugs/debezium-order-across-partition-move.md),
[transaction markers](bugs/debezium-marker-stops-source.md), [former partitions](bugs/debezium-record-outlives-tombstone.md) and [NULLs](bugs/debezium-null-replaces-value.md).
