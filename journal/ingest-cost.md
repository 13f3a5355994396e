# The CPU cost of ingest

## Problem

Ingest shares its machine with dashboards, so its cores count as much as its peak rate. All figures here are from an AMD EPYC
whose 20 available cores had a load average of 60 to 240. That inflates CPU time through cold caches and slow JIT compilation,
so only pairs from the same minutes are comparable. Each is one run of `bench ingest` at a fixed rate.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Arrow columns are converted at once, and text stays a dictionary from the reader to the tail | Gateway µs a row, at 500,000 and 300,000 rows/s | 2.1, 3.4 | 1.1, 1.4 |
| `INSERT` keeps its cast kernels, and merges single rows while they are in the cache | Gateway µs a row, JDBC batches of 1,000 | 58 | 31 |
| The same | Gateway µs a row, 1,000 literal rows | 59 | 31 |
| Bursts of messages cross threads at once (`HandoffBatch`) | Log nodes' write calls, and context switches, a request | 121, 160 | 95, 133 |
| The same | Log cores at 40 requests/s | 0.83 | 0.78 |

JSON field names are now predicted from the previous row, and short doubles are parsed without a regular expression. Those
lookups and that parser were each about 8% of their profile; their gain was below the noise of a whole run.

## The wrong guess: rows are not the main cost

At 240 requests a second, as the dashboards' producers send, and only 120,000 rows/s, the log nodes used 2.1 cores and the
gateway 0.8. A request is 17 entries and about 54 calls. Over 40% of a log node's profile was socket writes, wakeups, `epoll`
and `fdatasync`.

| Option | Verdict |
| --- | --- |
| One call with a node's entries | Not built. It ties the replies of unrelated shards together, including one that waits for a reserved key. |
| A short linger timer in the transport | Not built. The selector's timeout has a resolution of 1 ms, at each of four hops. |
| Defer a burst's handoffs to its end | Chosen: no timer and no change of the protocol. It was expected to halve the cost, and saves a fifth of the calls. |

## Small requests again, on idle machines

A virtual machine with 8 cores, at 240 requests of 500 rows a second, one run each. The log nodes' profile has no large item: the
network threads 39%, the event loop 24%, the disk 19%, and waking and parking threads most of the rest.

| Variant | Log cores | Acknowledgement p50, p99 |
| --- | --- | --- |
| As it is | 1.86 | 6.6, 27 ms |
| The gateway sends overlapping appends every 5 ms (commit be0a908, since removed) | 1.65 | 13, 47 ms |
| The same every 10 ms | 1.43 | The six producers fall behind |
| `rpc.io-threads=1` | 2.07 | 9.8, 40 ms |

We expected the interval to save a third. The cost is mostly a fixed one, though: 100 requests of 10,000 rows a second take 1.6 cores. A
fifth of that fills new log files with zeros.

## The fixed cost of a request

Figures are from 8 cores of a busy AMD EPYC, with a load average of 100 to 220 on 32 cores. Both versions ran at the same time, each with 150
requests of 500 rows a second, for three intervals. CPU time excludes the compiler threads.

### Roofline

| Work | Lower bound | Measured |
| --- | --- | --- |
| A request with a key on the log nodes: 29 socket writes for the cut round, the registration, the parts and two groups' tail reads; 9 `fdatasync` calls | 1.7 ms in system calls, at their prices here | 4.8 to 5.4 ms |
| An Arrow row on the gateway, 130 bytes in and 25 out: about six passes at 10 GB/s | 80 ns | 200 ns in a loop on one thread; 550 ns in the gateway, with sockets and SHA-256 |

The rest of a log node's profile is flat: no Java method has 1%. Its cost follows the number of bursts, each of which probably starts with cold caches.

### Changes

| Change | Measure, for each request | Before | After |
| --- | --- | --- | --- |
| The loop's tasks run on the network or disk thread that has their input; canceled timers wake nothing | Log nodes' context switches | 44, 39, 41 | 23, 29, 28 |
| The same | Log nodes' CPU | 4.8, 4.6, 5.1 ms | 4.2, 5.0, 4.8 ms, under a profiler |
| That, and one buffer, one timer and one burst for all calls of an iteration | Log nodes' CPU | 5.6, 5.5, 5.9 ms | 4.8, 5.0, 5.4 ms |
| The same | Log nodes' context switches; reads and writes | 61; 92 | 38; 74 |
| The same | Gateway's CPU | 2.5, 2.4, 2.6 ms | 2.2, 2.4, 2.4 ms |
| Workers poll from callbacks, without a thread for each shard | Workers' CPU | 2.9, 2.9, 2.9 ms | 2.6, 2.6, 2.6 ms |
| A text column enters its dictionary in a loop without calls, with a cheaper hash | Median for each value, in a microbenchmark | 19, 19, 14 ns | 8, 8, 12 ns |

We expected the first change to save a third, since wakeups were that prominent in the profile. Its gain in CPU is within the noise.

| Option | Verdict |
| --- | --- |
| A leader defers the `fdatasync` of its own entries for up to 3 ms, to share that of its peers' entries | Tried by a switch in one running cluster: 4.0, 3.9 and 3.5 ms without, 4.2, 4.0 and 3.9 ms with it, and a worse p99. A busy disk already groups them. |
| The third replica gets its entries every 20 ms | Not built. It would save 7 socket writes and 1.5 `fdatasync` calls, but a commit would wait for the slower of two disks. |
| No cut round before an HTTP write | Not built. It is 3 of the 29 writes, and a body that was decoded for a stale definition cannot be read again. |
| Larger reads of a request's body | Not built. The JDK's HTTP server reads at most 8 KiB at a time, at about 40 ns a row. |

## Rejected: one leader for all shards

Three log nodes hold all 17 shards, wherever the leaders are. A write to all shards costs this:

| Leaders | Messages to stage it | Messages to commit it | Syncs, if none is shared | A tail reader's calls |
| --- | --- | --- | --- | --- |
| Balanced | 18 | 6 | 12 | 3 |
| One | 6 | 6 | 6 | 1 |

One pair of `bench ingest --rate 600000 --request-rows 2500 --clients 6 --tiering on`, on 8 cores of a Xeon with a load average of 110 to 135, in ns an event, with compilation:

| Leaders | Log | Gateway | Workers | Load generator, which did not change |
| --- | --- | --- | --- | --- |
| Balanced | 2,703 | 1,429 | 1,549 | 1,289 |
| One | 2,139 | 1,201 | 1,332 | 1,215 |

The one leader had 54% of the log's CPU time, and so 27% more than a balanced node. It also sends every byte, about six times. So it suits only nodes on one host, for which commit 77acea0c chose it.
It was removed: no real deployment gains, a benchmark on one machine would stop predicting a cluster, and most fault tests would meet only a follower. Closed-loop requests of 10 rows gained nothing: 4,534 a second against 4,907 in another pair.

## The size of cached pages

The log nodes' `write_bytes` was 1,514 MiB/s for 130 MiB/s of writes. Linux 6.16 and later caches an ext4 file in folios of the size of its first writes, which were 1 MiB of zeros,
and counts and visits a whole folio for each append. With zeros in writes of 32 KiB, an append of 14 KB with its sync takes 23 to 31 µs of CPU time instead of 32 to 40, in three pairs.

## Statements and small requests on a Xeon

These are single runs on 8 cores of a Xeon with a load average of 50 to 200, with compilation. Differences below 10% are within their noise.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A load's request digest is a CRC of 64 bits instead of SHA-256, and its retained body is allocated once | Share of the gateway's samples at 700,000 Arrow rows/s | 9% and at least 3% | Not timed |
| Socket reads of 64 KiB, no regular expression for plain numbers and ISO timestamps, a cached time zone | Gateway µs a row, JDBC batches | 24.9 | 23.3 |
| The same | Gateway µs a row, literal rows | 30.1 | 28.8 |

We expected a quarter from the second change, since those methods were about 20% of the literal rows' profile. Both paths are otherwise flat.
A commit to 16 shards has a fixed cost, and the profile suggests several for each batch, probably from the `Sync` messages that pgjdbc inserts. Each socket read also costs a cut round, since a statement must see DDL that preceded it.
Only a third of the gateway's time is in executing the statements, so evaluating a batch as columns could not even halve it.

| Groups of small writes in flight, with 64 clients | Requests/s | Log, µs a request | Workers |
| --- | --- | --- | --- |
| 4 | 4,854 | 357 | 142 |
| **2** | 5,398 | 309 | 124 |
| 1 | 5,359 | 279 | 91 |

Two are kept, so that one slow group does not stop the next. A request also costs the gateway about 280 µs and the load generator 330 µs, whatever the groups. 20,000 a second
would take 12 such cores for those two alone. In a loop, reading its Arrow stream takes 29 µs, routing it 4 µs, and encoding it 39 µs. The rest is spread over the JDK's HTTP server and client, wakeups and the transaction.

### With more clients

We expected 256 clients to form larger groups. One profiled run on 8 cores of a busy AMD EPYC reached 5,827 requests a second, with a median of 39 ms.

| µs a request, with compilation | Total | Largest parts |
| --- | --- | --- |
| Gateway | 302 | Reading Arrow 18%, group commits 11%; the JDK's HTTP server with its sockets about 30% |
| Load generator | 317 | The JDK's HTTP client about 55%, compilation 17%, encoding Arrow 13% |
| Log nodes | 248 | Compilation 28%; the rest is flat |
| Workers | 95 | Compilation 20% |

The target leaves 400 µs for all four. So it needs another HTTP server and another client, and no change of the log. Neither is built.

## Not tried

Parsing one text request on several cores; sending a request's registration together with its parts; a faster parser for
literal `VALUES`, whose syntax trees make garbage collection 30% of that path.

## Earlier figures

Other work kept the load average between 85 and 240 during every run that is not marked as idle.

On an idle machine,
`taskset -c 0-7 bin/sonmar bench ingest --warm-up 10s --duration 10s` appended 4.11M, 3.31M and 4.16M rows/s. The median is 1.7 times
that of the baseline, with which the runs alternated. With `--mode upsert` it reached 4.11M, 3.23M and 4.14M rows/s, or 1.65 times
the baseline.

Idle virtual machines with 8 vCPUs were slower, and varied with their hosts' load. These are millions of rows a second with
`--warm-up 20s --duration 20s`, in runs that alternated:

| Options | Runs | Gateway CPU a row |
| --- | --- | --- |
| None: Arrow appends, tiering paused | 2.17, 1.38, 1.55 | 0.9 µs |
| `--mode upsert` | 2.11, 1.59, 1.54 | |
| `--tiering on --set tiering.interval=10s` | 1.51, 1.09, 1.18 | |
| The same with `--mode upsert` | 0.93, 1.00, 0.99 | |
| `--format copy` | 1.22, 1.26 | 1.5 µs |
| `--format json` | 0.77, 0.73 | 3.0 µs |

Tiering has a lower priority, and fell 23 to 30 s behind in those runs.

### Cost of each interface

One run each of `bench ingest --format FORMAT --rate RATE --warm-up 35s --duration 12s`, with 14 columns.

| Format | Rows a request | Rows/s | Gateway CPU a row |
| --- | --- | --- | --- |
| `arrow` | 10,000 | 300,000 | 1.4 µs |
| `copy` | 10,000 | 150,000 | 2.3 µs |
| `json` | 10,000 | 150,000 | 3.5 µs |
| `batch` | 1,000 | 19,000 of 25,000 offered | 31 µs |
| `insert` | 1,000 | 15,000 | 31 µs |

| Single-row statement, closed loop | Options | Statements/s |
| --- | --- | --- |
| `INSERT` | `--format batch --request-rows 1 --clients 64` | 1,539 |
| `DELETE` of archived rows | `--mode delete --tiering on --keys 2000000 --clients 64` | 425 |
| `UPDATE` among 5M keys | `--mode update` | 154 |
| `UPDATE` of one key | `--mode update --keys 1` | 141 |

### Tiering

On the idle virtual machines. CPU time includes compaction, expiry, garbage collection and JIT compilation.

| `bin/sonmar bench ingest` | One tiering node |
| --- | --- |
| `--tiering on --rate 1000000 --warm-up 60s --duration 60s` | 0.95 cores, with a lag of at most 41 s |
| `--tiering catch_up --rate 2000000 --warm-up 30s --duration 30s --set object-store.latency=20ms` | Catches up at 4.31, 4.06 and 4.80M rows/s |
