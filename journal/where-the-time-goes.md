# Where the time goes at full size

The load is the brief's: 3M changes a second, 2,400 panels a second and 40 analysts, from eight generators, with the commands of [the scale page](../docs/performance-scale.md).
The history is 94M rows, not 2 PB. The hosts are shared virtual AMD EPYC machines (family 25, AVX2) with a tunneled network whose round trip is 2 ms.
Each host sampled `/proc` every 5 s and its node's metrics every 30 s; async-profiler ran on one or two nodes of each role.

## Commit 8a3d83f7, on 203 cores

There are 16 workers and 2 scanners of 8 cores; 6 gateways, 6 log nodes and 2 tiering nodes of 4; and 3 metadata nodes of 1. All 304 checked answers were right.
The shares are of the named hosts' CPU time. "Kernel" is mostly sockets, the tunnel and thread wakeups; "stolen" went to other guests.

| Phase | Limit | Half | 90% | Last | Computing | Kernel | Disk | Stolen | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start: a gateway falls below 90% busy | 1 s | 30 s | 100 s | 100 s | 39% | 24% | 0% | 5% | 32%: for the saturated gateways, since a producer has one request in flight | One of the six lost 13% of its time to other guests, against 3 to 5%. |
| Cold start: a generator's writes catch up | 0 s | 155 s | 330 s | 330 s | Workers: 27% | 13% | 0% | 3% | 57%: for the gateways | One generator's host lost 34%. |
| A refresh, with a full window | 11 ms | 52 ms | | p99: 265 ms | Workers: 41% | 16% | 0% | 2% | 41%: for requests | Each waits for the slowest of 8 workers to read the newest changes. |
| An acknowledgement | 11 ms | 89 ms | | p99: 561 ms | Log: 19% | 35% | 3% | 2% | 40%: for requests | Not traced. Log hosts sent 108 MB/s each on average, where two hosts exchange at most 130 to 220. |

The shares of the cold start cover its first 90 s, in which 10,883 panels failed. With six and eight machines, the 90% is the last one.

### The limits

- **A refresh** takes five round trips: the client's, two for the cut, the view's owner and its group. The widest panel reads 27M rows, which is 0.6 ms on 64 cores at the [kernels' 1.5 ns a row](aggregation-kernels.md).
- **An acknowledgement** also takes five: the client's, and two each for the staging and the commit, which wait for a follower. Their two fsyncs add 1 ms.
- **The cold start** has an empty window, so it needs only the logins: 12,000 handshakes of about 2 ms on 24 cores.
- **CPU time** has budgets of 200 ns an event in the gateway, 200 in the log, 400 in each group's tails and segments, 500 for all views and 350 in tiering, and 0.25 ms a refresh. They add up to 7 cores. The nodes used 75, without the scanners.

### A refresh

These means are from a second run on the same hosts, over four periods of 30 s, by `sonmar_refresh_stage_seconds`. Each row is a part of the one above.

| Stage | Mean, ms | p50 | p99 |
| --- | --- | --- | --- |
| Execution on the gateway, with the cut | 75 | 41 | 362 |
| The call to the view's owner | 59 | 40 | 309 |
| The slowest delta of the group | 52 | 32 | 273 |
| One peer's delta, as its caller sees it | 16 | 8 | 146 |
| The same on that worker | 9.6 | 1.3 | 123 |
| Its wait for the log's changes (1.7 a delta) | 4.9 each | 0.1 | 94 |
| Its scan of segments, beside that wait | 0.85 | 0.2 | 13 |

We had expected the scans to decide the latency. They are a tenth of a delta. On the three workers that lost 29 to 34% of their time, a wait for changes averaged 20 to 25 ms, and on the others 2 to 7.
So this is a tail, and [the slow workers' deltas now move to their replicas](replica-choice.md).

A worker's 3.6 cores are: sockets and TLS 16%, dispatch 6%, planning deltas 7%, the scheduler 4%; selecting rows 12%, decoding 12%, aggregating 9%; tails and reads of changes 9%, writing segments 8%;
the collector 4%, and 13% in all else. The fan-out thus costs as much as the rows.

In the cold start, a gateway spent 26% in the JIT compiler, over 12% in TLS handshakes and logins, and 10% in merging scans. Each gateway ended with 5,700 sessions, because a client opens one for each waiting panel.

The second run also repeated [the collapse](scale.md#the-second-run-d691fd65) on 16 workers. Its writes caught up at about 6M a second, the p99 of the wait for changes reached 2 s, and panels failed for 65 s from half a minute after the catch-up.

## Commit 9eac238b, on 174 cores

There are 12 workers, and metadata nodes of 2 cores; the other roles are as above. The hosts are others of the same kind, and lost about as much time. All 304 checked answers were right.

| Phase | Limit | Half | 90% | Last | Computing | Kernel | Disk | Stolen | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start: a gateway falls below 90% busy | 1 s | 35 s | 50 s | 50 s | 56% | 21% | 0% | 7% | 16%, mostly in the first 5 s | Not found; all lost 7 to 8%. |
| Cold start: a generator's writes catch up | 0 s | 55 s | 55 s | 55 s | Workers: 27% | 11% | 0% | 3% | 58%: for the gateways | There is no tail. |
| A refresh, with a full window | 11 ms | 35 ms | | p99: 118 ms | Workers: 42% | 16% | 0% | 3% | 39%: for requests | The slowest of 6 workers; two lost 12 and 16% of their time. |
| An acknowledgement | 11 ms | 57 ms | | p99: 115 ms | Log: 17% | 37% | 4% | 2% | 40%: for requests | Not traced |
| Restart of all: a worker has reloaded its rows | 18 s | 70 s | 80 s | 80 s | Workers: 56% | 18% | 0% | 3% | 23%: for the network | Those with three shards of 16 have more rows than those with two. |

Latencies are medians over the 5 s periods. The cold start's shares cover its first 30 s. The restart's limit is a worker's 5.8 GB at the 320 MB/s that the fastest ones received; its end is when a worker's input first fell below 60 MB/s.
More panels failed in this cold start than above, 27,808, but within 25 s instead of 55. Paced logins probably account for both.

| Stage of a refresh, mean ms | 8a3d83f7 | 9eac238b |
| --- | --- | --- |
| The cut | Not timed | 7.3 |
| The call to the view's owner | 59 | 27 |
| The slowest delta of the group | 52 | 22 |
| One peer's delta, as its caller sees it | 16 | 10.6 |
| The same on that worker | 9.6 | 5.1 |
| Each wait for the log's changes | 4.9 | 2.2 |
| The scan of segments | 0.85 | 1.3 |

The first column is from a period in which three hosts lost up to a third of their time, so a part of the difference is the hosts'. Only [the choice of replicas](replica-choice.md) was measured by itself at this size.

### What stands in the way

The median is 3 times its limit, the p99 11 times, and the 60 cores of the nodes without scanners are 9 times their budget.

- **Coordination.** A refresh waits for the slowest of six calls of 10.6 ms, of which 5.5 are the network and its threads, and 4 the wait for changes. A group of one would have no such call, but needs about 32 GB for the window beside its heap; these hosts have 32 GiB in all.
- **Messages.** Sockets, TLS, dispatch, planning and the scheduler are 34% of a worker, and the kernel is over two thirds of a log host's busy time. There are about 550 commits a second, each of which reaches all 16 shards.
- **Rows.** Steps are 33% of a worker, and tails and segments 17%. Each view still reads its rows [by itself](bit-sliced-cells.md).

## Commit b78ac830, on 174 cores

These are [the second and third runs](recovery-at-full-size.md) of the long tail. The refresh and the acknowledgement are those of three minutes with a full window and tiering paused; the restart and the catch-up's first figures are of commit 506007cd.

| Phase | Limit | Half | 90% | Last | Computing | Kernel | Disk | Stolen | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start: a generator's writes catch up | 0 s | 75 s | 100 s | 100 s | Gateways: 49% | 16% | 0% | 7% | 28%, in the first 35 s | Not traced |
| A refresh | 11 ms | 33 ms | | p99: 92 ms | Workers: 31% | 13% | 0% | 4% | 53%: for requests | The slowest of 6 workers |
| An acknowledgement | 11 ms | | | p99 of the slowest generator: 389 ms | Log: 10% | 23% | 3% | 22% | 42%: for requests | Not traced; the log hosts' stolen time is the likeliest cause. |
| Restart of all: a worker has reloaded its rows | 18 s | 208 s | 218 s | 218 s | Workers: 65% | 17% | 0% | 10% | 8% | There is no tail: loads, steps and the writes' catch-up share saturated cores. |
| Tiering's catch-up, in rows a second | 9M for the target | 5.4M and 4.7M | | | Tiering: 55% and 52% | 21% and 20% | 0% | 7% and 14% | 17% and 13%: between steps | |

The cold start failed 950 panels, all in its first 35 s; the two other starts that day failed 1,689 and 3,756, and one before the work on speed 121.

| Stage of a refresh, mean ms | 9eac238b | 7c1be10d | b78ac830 |
| --- | --- | --- | --- |
| The cut | 7.3 | 23.4 | 12.7 |
| The call to the view's owner | 27 | 52.8 | 25.5 |
| The slowest delta of the group | 22 | 37.3 | 20.6 |
| One peer's delta, as its caller sees it | 10.6 | 16.4 | 10.2 |
| The same on that worker | 5.1 | 9.7 | 5.3 |
| Each wait for the log's changes | 2.2 | 4.8 | 2.4 |
| The scan of segments | 1.3 | 1.6 | 0.9 |
| The workers' stolen time | 3% | 11% | 4% |
| A worker's cores | 3.7 | 3.7 | 3.4 |

The stages follow the stolen time more than the commit, so this table shows no gain in latency. Peer calls for each delta fell from 6.8 to 5.5.

### What stands in the way

The median is 3 times its limit, and the p99 8 times. Workers, gateways and log nodes use 59 cores with their tunnels, against 64 at 7c1be10d and a budget of 7.

- **Messages.** An empty call with TLS takes 150 µs of CPU time, so [the five of a refresh](processes-and-transport.md) are three times its budget. [The log's CPU time](write-path-cost.md) follows its 240 to 550 commits a second, and spacing them cost small commits 30%.
- **Rows.** [Steps](steady-row-work.md) cost about 1,100 ns an event in the standard workload and 5,000 in the varied one, against 500. Top products, sketches and sums over parts of segments are each a fifth to a third of the former. Each row is written three times.
- **Starts.** On one machine, panels wait 22 s for the window's load, 25 s for [wide first executions](first-executions.md), which are now a third cheaper, and 18 s for the backlog. After a restart, views have their states, but [the changes since](saved-views.md) and the window must be read on cores that the writes' catch-up needs too.
- **The catch-up** needs [at most 700 ns a row](tiering-catch-up.md) on these hosts. It takes about 550 in the JVM, and the tunnel, the backup and other guests take more than the rest.

## One machine, against release 0.4.0

Each pair alternated on 32 virtual AMD EPYC cores, with `bench dashboards --fill import --scale 0.1 --change-rate 1000000 --warm-up 110s --duration 40s`. The measured interval has about 96,000 panels, and the whole run 360,000.
The standard workload ran at cc3f1e8f, which has about half of the changes, on a contended host: its vCPUs waited for up to 2,996 s in a run, where a quiet one has under 30. **Those rows show no gain reliably.**

| Workload, seed | Version | vCPU wait, s | p50, ms | p99, ms | Failed in the interval | Failed in all | Workers' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Standard, 92201 | 0.4.0 | 1,579 | 174 | | 6,009 | 219,074 | 15.2 |
| | cc3f1e8f | 1,772 | The history's import lost its lease | | | | |
| Standard, 92202 | 0.4.0 | 1,558 | 767 | | 29,725 | 254,122 | 14.8 |
| | cc3f1e8f | 2,996 | 60 | 5,059 | 34 | 154,034 | 15.5 |
| Standard, 92203 | 0.4.0 | 256 | 36 | 639 | 0 | 104,636 | 14.0 |
| | cc3f1e8f | 491 | 16 | 140 | 0 | 78,858 | 14.8 |
| Varied, 92301 | 0.4.0 | 509 | | | 88,680 | 343,024 | 21.3 |
| | bb2ec334 | 25 | | | 81,302 | 331,513 | 20.9 |
| Varied, 92302 | 0.4.0 | 4 | | | 86,352 | 338,547 | 22.9 |
| | bb2ec334 | 7 | | | 82,709 | 332,768 | 21.4 |
| Varied, 92303 | 0.4.0 | 3 | | | 84,915 | 335,326 | 22.2 |
| | bb2ec334 | 11 | | | 76,629 | 326,635 | 19.9 |

The standard runs checked 92 answers, and the last two varied runs of bb2ec334 31; none was wrong. A limit of 400 s ended the other four varied runs during their checks.
[The varied workload's first executions](varied-panels.md) still need more CPU time than the machine has to spare, so it does not recover at this rate.

Three later pairs of the standard workload, b78ac830 against release 0.4.0, had seeds 92601 to 92603. The first run of 0.4.0 was on a contended host, and ended before its check; the other 45 answers were right.

| | b78ac830 | 0.4.0 |
| --- | --- | --- |
| p50, ms | 8.5, 8.3, 10.8 | 15.4, 11.5, 12.7 |
| p99, ms | 57, 53, 70 | 173, 105, 123 |
| Acknowledgement p99, ms | 33, 32, 43 | 53, 39, 51 |
| Panels failed in the cold start | 62,293, 64,952, 80,849 | 132,935, 106,020, 104,801 |
| Last period over 500 ms, s | 70, 65, 75 | 120, 90, 90 |
| Workers' cores | 16.9, 16.9, 16.3 | 17.4, 17.3, 16.6 |
| Ad hoc queries | 516, 501, 396 | 311, 447, 364 |
| Their p99 in the last two pairs, ms | 1,853, 2,271 | 1,491, 1,585 |
