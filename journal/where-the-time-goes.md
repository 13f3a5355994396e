# Where the time goes at full size

The load is the brief's: 3M changes a second, 2,400 panels a second and 40 analysts, from eight generators, with the commands of [the scale page](../docs/performance-scale.md).
The history is 94M rows, not 2 PB. The hosts are shared virtual AMD EPYC machines (family 25, AVX2) with a tunneled network whose round trip is 2 ms.
Each host sampled `/proc` every 5 s and its node's metrics every 30 s; async-profiler ran on one or two nodes of each role.

## Commit 8a3d83f7, on 203 cores

There are 16 workers and 2 scanners of 8 cores; 6 gateways, 6 log nodes and 2 tiering nodes of 4; and 3 metadata nodes of 1. All 304 checked answers were right.
The shares are of the named hosts' CPU time. "Kernel" is mostly sockets, the tunnel and thread wakeups; "stolen" went to other guests.

| Phase | Limit | Half | 90% | Last | Computing | Kernel | Disk | Stolen | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start: a gateway leaves saturation | 1 s | 40 s | 150 s | 150 s | 39% | 24% | 0% | 5% | 32%: for the saturated gateways, since a producer has one request in flight | One of the six lost 13% of its time to other guests, against 3 to 5%. |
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
