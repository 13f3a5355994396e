# The Kafka source and the producer

The batch protocol below was replaced by [one commit](kafka-atomic-batches.md).

##  Problem

A batch of records spans shards that commit independently, and its offsets are one more write. A gateway can die between any
two of these, stay down for a weekend, or wake from a pause after another has taken over.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| A consumer group's offsets | They commit after the append, so a crash repeats records. |
| An idempotency key for each batch | Keys expire after an hour, and a repeat after that doubles the batch. The key's digest also refuses a repeat whose records log compaction has thinned. |
| Offsets in the log entries, with no second record | Each shard needs the offsets of every partition, a way to query them, and row filtering on recovery. It would remove the dependence on ZooKeeper. |
| **Store the range, then append under a sequence that never expires** | It costs one ZooKeeper write for each batch, at most 20 a second for a task that has caught up. |

## Details that matter

- A batch is one entry per shard. With the ordinary 7 MiB chunks, a record that compaction removed would move a later row into a
  part that the shard already has, and that row would be lost.
- A replica keeps two records for each stream. With one, an uncommitted batch beyond the sealed end would hide its predecessor.
- The stored range names the table's definition. Otherwise an `ADD COLUMN` between attempts could put a record in both tables.
- There is no lease. Tasks follow the membership list, and two owners merely lose compare-and-sets to each other.
- Each batch takes a fresh cut. A cached catalog could miss a column that was added before the record was produced.
- Without its schema, Debezium's `"1234"` may be a number or Base64, and a timestamp's unit is unknown. Guessing from the magnitude
  would be a silent misread, so such records are rejected.

`FeedCrashTest` can fail: with deduplication across task restarts disabled, it found 387,680 rows for 382,800 events.

## Speed

Current figures and the command are in docs/kafka.md. The machine was overloaded throughout (load 100 to 200 on 32 cores), and
the two versions below did not run alternately.

- The worst gap was the producer, which waits for each batch to keep the order. Batches of 4 MiB instead of 1 MiB took it from
  210,000, 218,000 and 215,000 events/s to 331,000, 340,000 and 318,000.
- In one profile of a gateway over both Kafka formats, 30% was decoding, 29% garbage collection in the test's small heap, 10%
  compilation and 8% the consumer. Nothing was changed after it. Debezium events are parsed into trees; streaming them is the next step.

## Credentials

They were stored with the other options, and so in every catalog backup. Encrypting them needs a cluster key that a restore must bring
along, and still passes the password through SQL text. Kafka's own file provider lets an option name any file on the gateway. So an option
names a file in one directory, as a whole value: a reference inside a JAAS configuration would not stop a literal password beside it.

## Speed on a busy machine

`FeedBenchmark` gave these figures. These are ranges of three runs, from before Debezium events were parsed twice to order them, on 20 AMD EPYC cores that other work kept at a
load average near 180, so the rates are lower bounds. Events have six columns; a source's time includes its creation.

| Path | Small load | Large load | Gateway CPU per event, large load |
| --- | --- | --- | --- |
| Kafka, JSON, 4 tasks | 10,000 in 0.60–0.64 s | 4M at 422,000–497,000/s | 3.9–5.1 µs |
| Kafka, Debezium with a 2.7 KB schema, 4 partitions (24 cores, load average near 100) | 2,500 in 0.36–0.66 s | 1M at 35,000–53,000/s | 24–39 µs |
| One producer | 10,000 in 0.07–0.10 s | 4M at 318,000–340,000/s | 1.5–1.6 µs |

Of 200 single events sent one after another, a Kafka record reached a query's result in a median of 93 ms (at most 868 ms), and
the producer's was acknowledged in 27 ms (at most 73 ms).
