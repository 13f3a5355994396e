# The request path of a refresh

A panel query that hit the cache cost over 2 ms of CPU, although parsing, planning and encoding took 0.25 to 0.5 ms in a loop.
The goal was 0.5 ms outside the worker's own work. **It is missed:** that part fell from 1.25 ms to between 0.82 and 1.01 ms with
the old cache, and is 0.71 to 0.82 ms with views.

## Method

Each run has the whole cluster and the load generator on one of two virtual machines with 8 AMD EPYC cores, on shared hosts:

```sh
bin/sonmar bench dashboards --scale 0.001 --change-rate 1000 --analysts 0 --query-rate 2400 --warm-up 30s --duration 11s --heap 12GiB
```

`LiveIngest.TICK_MICROS` was changed to one second for these runs, because 240 write requests a second took 2.3 cores by
themselves. CPU time is that of each thread in `/proc`, over 10 s, without compiler threads, divided by the queries.

"Path" is the gateway, the log nodes and the workers' RPC threads. It includes their background work, and leaves out the
workers' dispatch and reply encoding, which are only in "all". The hosts' speed drifted by a fifth, more than most changes gain. So
"ratio" divides the path by the CPU time of the load generator, which does the same work in every run.

## Profile and roofline

Shares of the gateway's samples (async-profiler), at 859f47e with 1,200 queries/s, and now with views at 2,400. The floors are
estimates for warm caches and batches of 16.

| Step | Before | Now | Now, µs | Floor, µs |
| --- | --- | --- | --- | --- |
| Client socket: one read, one write, polling | 6% | 10% | 63 | 40 |
| Session and protocol | 5% | 6% | 34 | 5 |
| Parser | 5% | 1% | 7 | 2 |
| Plan cache | 2% | 2% | 13 | 2 |
| Admission | 0.7% | 0.9% | 5 | 1 |
| Cut round, without its messages | 5% | 2% | 14 | 2 |
| Folding and pushdown | 8% | 6% | 33 | 5 |
| Scan bounds | 4% | 6% | 34 | 2 |
| Building and routing fragments, merging, sorting | 21% | 25% | 150 | 20 |
| Message encoding | 13% | 6% | 36 | 5 |
| Transport | 14% | 12% | 72 | 10 |
| Result rows | 2% | 2% | 14 | 5 |
| Parking and resuming threads, garbage collection, unattributed | 14% | 22% | 132 | 20 |
| Gateway | | | 609 | 120 |

With 10 µs for the log nodes and 30 for the workers' transport, the roofline is about 0.16 ms.

The profile is flat, and all code is several times slower than in a loop: a statement took 60 µs to parse. The likely cause is that a
query runs a great deal of code once, on a core that has just woken; we read no hardware counters. It agrees with the effect of
the rate: the old path cost 1.7 ms at 1,200 queries/s (one run) and 1.25 ms at 2,400. And 128 `pgbench` clients with one
simple panel reached up to 25,600 queries/s on the 8 cores, or 0.31 ms for everything.

## Each change

Each row adds one change to the previous one, starting from 859f47e. The versions ran in turn, three times. No query failed and no
checked answer was wrong.

| Change | Path, µs | Ratio | Gain in the mean ratio | All, µs | p99, ms |
| --- | --- | --- | --- | --- | --- |
| None | 1,285, 1,245, 1,235 | 4.45, 4.29, 4.43 | | 2,149, 2,092, 2,067 | 76, 79, 121 |
| `WireCodec` in place of CBOR | 1,248, 1,211, 1,198 | 4.00, 4.02, 3.60 | 12% | 2,128, 2,096, 2,200 | 38, 37, 173 |
| Cached overloads and literal casts; fewer streams | 1,177, 1,165, 1,135 | 4.02, 3.84, 3.64 | 1% | 1,959, 1,966, 2,006 | 23, 30, 83 |
| `JoinSideCache` | 1,112, 1,154, 1,111 | 3.68, 3.82, 3.43 | 5% | 1,942, 1,957, 2,039 | 55, 45, 132 |
| Cut rounds on the calling thread | 1,052, 1,066, 1,108 | 3.48, 3.63, 3.37 | 4% | 1,830, 1,824, 2,007 | 44, 43, 59 |
| `VarHandle` in place of `Field.get` | 989, 1,123, 1,126 | 3.64, 3.57, 3.46 | None | 1,742, 1,947, 2,042 | 29, 42, 61 |
| `CutRoundBatcher` | 939, 892, 1,052 | 3.27, 3.26, 3.19 | 9% | 1,714, 1,617, 1,963 | 45, 22, 139 |
| `CachingParser` | 822, 963, 838 | 3.10, 3.21, 3.13 | 3% | 1,491, 1,712, 1,554 | 25, 26, 27 |
| Join bounds keyed only by related conjuncts | 822, 1,006, 887 | 3.06, 2.99, 2.98 | 4% | 1,529, 2,005, 1,670 | 63, 1,087, 29 |

Gains under 5% are within the noise. The ratio flatters `WireCodec`, which gains 3% in microseconds, and understates the next row, which
gains 5%. The run with a p99 of 1,087 ms had the slowest load generator; we did not find its cause. The `VarHandle` stays because reading
fields fell from 3.2% of the samples to 1.3%.

With views (d4e8c3e and `WireCodec`, `--warm-up 100s`), the other seven changes together:

| Version | Path, µs | All, µs | p99, ms |
| --- | --- | --- | --- |
| Without | 1,121, 1,075, 1,072 | 2,173, 2,038, 2,065 | 91, 90, 171 |
| With | 801, 817, 712 | 1,661, 1,771, 1,542 | 91, 172, 60 |

After only 30 s of warm-up, both still had a backlog from the open-loop cold start: 25 s without the changes, and 10 and 13 s with them.

Writes did not measurably suffer. `bench ingest --warm-up 15s --duration 10s` gave 1.05M, 1.21M and 1.54M rows/s before, and 1.38M, 1.58M and 1.31M after.

## Decisions

**The transport keeps its thread hand-offs.** We expected a caller that writes to the socket itself to halve the cost of a call. A prototype
on plain NIO, without any encoding, won for single calls and lost in bursts, where the I/O thread turns many messages into one write.
CPU of both ends in one otherwise idle JVM, with a burst every millisecond and handlers on virtual threads:

| Variant | µs for a single call | µs for each of eight |
| --- | --- | --- |
| No call: only the timer and the callers' threads | 148, 136, 156 | 63, 65, 80 |
| Prototype with direct writes | 285, 283, 323 | 227, 199, 250 |
| Netty and CBOR | 455, 385, 485 | 192, 136, 187 |
| Netty and `WireCodec` | 368, 351, 709 | 153, 125, 199 |

Waking an idle core of these machines costs more than all else in a call. So the gain is in making bursts.

**Queries start in batches.** The cut round is the one step that all queries pass, and a batch formed there stays a burst on the workers.
In single runs, fixed delays of 0, 1 and 8 ms before each round gave 1,927, 1,827 and 1,442 µs in all. But a fixed delay would limit a
sequential client to 125 statements a second. So the batch size follows the last second: at most the arrivals in `query.max-batch-delay`, at
most a third of the variation in running queries, and no batch below eight. It adds about 3 ms to the median at 2,400 queries/s. Closed-loop
`pgbench` shows no difference beyond its large noise:

| Clients | Queries/s with `0s` | With `8ms` |
| --- | --- | --- |
| 32 | 9,947, 11,985, 4,162 | 10,410, 12,799, 3,585 |
| 128 | 25,001, 18,988, 10,732 | 25,643, 10,931, 12,701 |

**The cut round says which tables changed.** All tables share the shards, so positions do not show that a small table is unchanged, and asking a
worker would keep the call that we want to save. Each leader keeps the last position of 64 slots of table IDs, and returns one bit for each. A
table that shares its slot with a busy one is read for every query, as before.

**The parser's cache compares texts.** A cache by exact text would miss every panel with timestamp literals, and one by tokens would keep the
lexer, a fifth of the cost. The first version overlooked that `ORDER BY 1` has a literal slot without being variable.

## What gained nothing

One run each, unless the profile decided.

| Attempt | Result |
| --- | --- |
| Removing the lock of `QueryAdmission`, our first suspect | Not built: all of admission is under 1% |
| Faster result encoding | Not built: 2% |
| Two carrier threads on the gateway | 1,117 µs against 1,115, at 1,200 queries/s |
| `rpc.io-threads=1` | 1,534 µs in all against 1,540 |
| A young generation of 24 MiB, to stay in the CPU's cache, with `jdk.pollerMode=1` | Carriers 557 µs against 564; collection 71 against 11 |
| The JDK's ahead-of-time cache for the gateway (80 MB, trained on this workload) | 21 s of compilation against 21 to 27, and the same cold start. In JDK 25 it holds no compiled methods. The worker's training run wrote no cache; we did not find out why. |

Two options did reduce compilation without slowing refreshes. `-XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:LoopUnrollLimit=0` took the
gateway's from 22 s to 14. `-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1` took all roles' down by 14%, before the change to `VarHandle`.
Neither is adopted, because their cost for ingest and scans is not measured.

## What is left

Folding, bounds, fragments and their encoding take about 40% of the gateway, and all but the merge are the same for every refresh of a panel,
except for its times. [Prepared panels](prepared-panels.md) remove the encoding and the analysis of the fragment.
