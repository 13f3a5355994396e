# A Kafka batch is one commit

## Problem

A task stored a batch's range in ZooKeeper and then appended it to each shard, with a sequence number. Whoever came next had to complete it: the next attempt, a pause, or `DROP`.
That needed the broker, and the same rows from the same records, so the table definitions were stored too, and a column swap had its own path that kept each record's shard.
It still left a partial batch after a `DROP` without a broker, a `rejected_count` that was stored before the second decoding, and offsets that no backup matched.

## Decision

The progress is a register in the commit record, changed by compare-and-set. The rows, the error rows and the register commit together or not at all.

| Question | Answer |
| --- | --- |
| Two gateways run one task | One compare-and-set fails, and its parts are never read. |
| A commit's outcome is unknown | The task reads the register again. A late commit and the next one have the same version, so only one succeeds. |
| A pause or `DROP` | Its barrier makes the log refuse the task's content version, and the task checks each newer catalog for its own options. The register needs no fence. |
| A column changes during a batch | The commit is refused, and the records are decoded again. |
| A backup | It takes the registers from its cut. |

`lag` and `error` are in the same register. They could be kept in the gateway's memory and asked for by RPC, which would save an idle task's rare commits. Then a dead gateway's tasks would show nothing, and `stopReason` must be stored anyway.

## A half-written batch of an earlier release

| Option | Why not |
| --- | --- |
| Keep `repeatPendingBatch`, as one commit for the missing shards | It keeps the column swap path, and a second one for batches that exceed the memory. |
| Require a pause before the upgrade | A cluster that crashed could not be upgraded. |
| **Rewind the offsets to the batch's start, and omit what was written** | |

The first start asks the sealed shards which of them have the batch's sequence, and stores the answer in the new register, so it needs no broker and survives a backup. The task then reads the range in ordinary batches.
`PartialBatch` decodes each with the old definitions only to learn every record's shard, or that it was rejected. The remaining records are decoded like new ones.
The cost is that a paused source finishes such a batch only when it is resumed.

In one real upgrade, release 0.3.0 was killed with 12 of 16 tasks in a batch, after a log node had been suspended. One table had a bucket key and rejected 1.4M of the 2.4M records, and the other had neither.
After the upgrade each record was in exactly one table once, and both counts were exact.

Release 0.3.0 could crash while it completed a batch after a column swap, between the error rows of the second decoding and the rows. [The error table shows those records](bugs/kafka-error-rows-stored-twice-after-upgrade.md).

## Cost

It is not measured properly: other work kept the 32 AMD EPYC cores at a load average of 120 to 210. One pair of runs loaded 200,000 Debezium events with a 2.5 KB schema from 4 partitions:
41,200/s at 34.4 µs of gateway CPU each in release 0.3.0, and 45,500/s at 33.9 µs now. The three rounds of `FeedBenchmark`, with no baseline, gave 349,000 to 631,000 JSON records a second,
15,600 to 18,100 Debezium events, and a median of 52 ms from a send to a query's result.
