# Scale: 3 million changes a second and a thousand processes

## Problem

The design calls for about 1,000 processes, most of them in the scan pool, and no cost that grows with the square of that.
[docs/performance-scale.md](../docs/performance-scale.md) has the figures. Every run here is a single one on shared virtual
machines, and several changes went into each build, so the gain of one change alone is known only where it is stated.

## Found by reading, before the first run

| Bottleneck | Change |
| --- | --- |
| Each worker watched the list of all workers, the catalog and every shard record. With 1,000 workers, one join causes 1,000 listings of 1,000 names. Which workers held tails depended on the order of their names. | The `scanner` role has its own membership node and watches nothing. |
| A first version made every log client start its watches on first use. A simulation test failed, rightly: such a client cannot start while ZooKeeper is down. | Only scanners start lazily. |
| Plain rendezvous hashing gives the busiest of many scanners far more than the mean, and it sets the query's time. | Bounded loads. Small files of 32 neighboring days share a scanner, so the gateway merges fewer partial results. |
| One node tiered a whole table. | `SharedRound` divides the shards among the tiering nodes, with one commit. |

## Found in the runs

**The ingest curve flattened at 3.8M changes/s** with three gateways, whose CPU was 20% busy. The first guess was a single
thread in the HTTP server. A plain TCP stream between two hosts gave 130 and 218 MB/s, and each gateway received 160 MB/s: an Arrow
request has about 125 bytes a row. Six gateways gave 4.5M. What limits that was not found; no role was short of CPU, and each
producer's single request in flight is the suspect.

**The parallel collector was wrong for scanners.** It was chosen for throughput. While the heap grew, it took 52% of the CPU of a
second query, with the first taking 18 s on four scanners. With G1 and 16 scanners the first took 10 to 12 s and the second 3 s, so
the comparison is not like for like. A new process is slow mainly because Vector API code runs unoptimized at first.

**One timeout spread to all workers.** When dashboards started at 3M changes/s, a busy worker missed the 1.5 s timeout. Its
shards and caches moved to others, which read those tails from the log and then missed the timeout too. The log nodes sent
2.3 GB/s, against 0.5 GB/s without queries at a higher ingest rate, and ingest fell to 1.2M. Now a worker that has replied to anything
within the timeout keeps its work. Later runs also had `query.worker-timeout=5s`, so the rule alone is not measured.

**930 scanners kept ZooKeeper down.** Started at once, they had not joined after three minutes, and the other nodes lost
their sessions. Ingest went on; tiering stopped. Each server spent 1.1 to 1.6 cores, and logged thousands of TLS handshakes that the
client had given up: it waits a third of the session timeout, 2.7 s, and then queues again.

| Option | Result |
| --- | --- |
| The optimizing compiler on the metadata nodes, and `outstandingHandshake.limit=64` | No recovery in 40 s |
| That compiler, no limit, and a 40 s session for scanners (chosen) | All 983 nodes ready in 60 s |

The cost is that a silent scanner stays a member for 40 s, during which queries that meet it wait for `query.worker-timeout`.

**Each object-store request opened a TLS connection.** 40% to 46% of a store node's CPU went to handshakes, 3,200 connections were
open on each, and tiering's writes timed out. The HTTP client did not reuse connections that had presented a certificate. The ingest and
scan curves were measured before that was fixed.

## Not solved in these runs

[tiering-cost.md](tiering-cost.md) and [long-tail-memory.md](long-tail-memory.md) continue with tiering, the long tail and `cut_offsets`.

- **Tiering does not catch up at this rate.** After the two outages above, `events` was about ten minutes behind. Four
  tiering nodes then moved 2.5M rows/s against 2.7M arriving, with most of their cores idle. A round reads, writes and commits in
  sequence, each shard on one thread, and waits for its slowest part. Overlapping rounds, or more shards, are the next options.
- **A tail of that length does not fit.** Workers with 32 GiB reached 32 GB resident, mapped spill files included, and four died of
  `OutOfMemoryError` in the minutes after dashboards and analysts had queried it. The 15-minute tail was abandoned.
- **The dashboards' cache does not warm up at 3M changes/s on 8-core workers.** Each cache worker reads the whole log, and drops the
  table when four seconds of changes, times 4, exceed its 7.4 GB. More workers divide the cubes, but not that feed. It needs
  to be divided by shard, as the design first had it. Even at 100,000 changes/s a cold start takes minutes, because only two
  large scans run at a time, whatever the size of the scan pool.
- **Shard and cache owners are an index modulo the number of workers,** so one worker that leaves the membership moves most tails.
- **`sonmar.cut_offsets` and `sonmar.tiering` take tens of seconds at this rate.** Workers waited for log reads in their tails. The
  suspect is that the tail of every table, idle ones too, makes the log node read the whole shard to filter it. An index of each table's
  positions on the log node would avoid that.
