# Hedged calls and cold-start waits

## Paused and starved workers

Only the refresh of an existing view was hedged, and only if its group was silent at one instant, 200 ms after the call. A lookup or a first execution that was sent
in the 300 to 550 ms before a pause became known waited for `query.worker-timeout`, 1.5 s. A worker that runs 5% of the time is never silent, so it kept its work.

| Option | Verdict |
| --- | --- |
| Hedge every late call | Doubles the load of a cluster that is late because it is busy. |
| Hedge if the worker has replied to no call in 100 ms, as before | On a quiet cluster every worker meets that, so each slow first execution would run twice. |
| Use the status polls | They need 300 to 550 ms. |
| Ping when a call is 100 ms late, and hedge if that is unanswered for 100 ms | Chosen. All late calls share one ping for each worker, and the test repeats until the call ends. |

A scan is hedged only until its first page, and only to workers that hold its shards: a substitute would take seconds to read the tails.

For a starved worker, the gateway remembers which of the last eight status polls took over 20 ms. Five make the worker slow, but only if another has none, because a
pause of the gateway or a saturated host delays all replies. A mean of the latencies was rejected: one garbage collection of 200 ms would move all views.
In one run at 400 queries/s on 32 shared AMD EPYC cores, one of two workers ran for 5 ms of every 100, for 15 s. No query failed. The p99 of the three 5 s periods
that followed its start was 177, 19 and 42 ms, against 14 to 56 before. The version without the rule was not run.

## Early hedges

A worker's collector stops it for 20 to 30 ms, 2 to 4% of the time, which [decides the p99](refresh-latency.md). The hedge above starts after 200 ms. Meanwhile the other group has the same rows, and a checkpoint of the view.

| Option | Verdict |
| --- | --- |
| Hedge sooner with the existing request | Not built. Each hedged view would stay decoded in both groups, and both would send checkpoints and step it. Canceling the owner's step would leave more for the next one. |
| Hedge after the p95 of all calls | Not built. A tenth of the refreshes are slow by their own rows, so the p95 would be one of those. |
| After three medians of the table, the standby steps a temporary copy, if that is cheap | The first version. Neither view changes, and the owner's step goes on. |
| That, but only if the owner has answered no refresh of the table for that long | Chosen; see below. |

The standby refuses a state over 256 KiB and a scan of over 2M rows, and the gateway then leaves that view alone for a minute. Hedges are limited to a tenth of the calls, and stop once the median exceeds 17 ms,
so they add no load to an overloaded cluster. Below 100 refreshes a second there are none, nor for `EXPLAIN ANALYZE`, whose row counts should describe the owner.

In [the alternating run](refresh-latency.md#each-change), the first version hedged 6% of the queries. The standby won 43% of those, lost 44% and refused 13%. The p99 fell from 35 to 24 ms, for 3% more CPU time.

On the varied workload it lost: with 40,000 changes/s and 600 queries/s, alternating for 88 s, the p99 was 35 ms without hedges and 41 with them, and the standby won only 28%. Wallboards send over 100 panels at once, so both
groups are busy and every call is late. A busy owner keeps replying, and a paused one does not.

The same workload then alternated between three variants for 195 s. The standard workload was not run again with the silence rule.

| Hedges | Queries hedged | Won | p99 of the 15 of 51 cycles with medians below 8 ms | p99 of all cycles |
| --- | --- | --- | --- | --- |
| None | | | 67 | 85 |
| When late | 8.1% | 40% | 55 | 86 |
| When the owner is silent | 5.3% | 56% | 43 | 97 |

So they help when one worker stalls, and not when the whole host does, as in most of these cycles.

## What refreshes wait for in a cold start

One run of `bench dashboards --scale 0.001 --change-rate 50000` at 2,400 queries/s, on 32 shared AMD EPYC cores, with a timer around each phase of a refresh. The backlog ended after 30 s.

We expected loads of rows to dominate. In the first 20 s the JIT compilers took 42% of the workers' CPU time and 53% of the gateway's, scans of segments 17%, and writing segments 4%.

Between 12 and 25 s, refreshes of about 100 rows spent 82 ms in planning their delta, which takes 0.1 ms of CPU. Together with similar ones they held the client's connections
longer than all first executions did. Each took two monitors that all refreshes of a table share, up to five times. A monitor's virtual waiters resume one at a time, each after its own wait for a core,
so we infer a convoy. `ColumnDemand` and `FilterStatistics` now lock only to record something new. That change was not measured alone.
