# Backlogs of refreshes

## Problem

At [3M changes a second](scale.md#fifth-attempt-96-cores), saturated workers answered 500 to 1,800 of 2,400 panels a second, and the overload outlasted its cause by minutes. On one machine, nine tenths of the varied workload's
panels failed, although most of them read one store.

A view reads each row once at each edge of its window, however often it is refreshed. So delaying a refresh saves no rows, and a cluster that lacks capacity has to drop whole views. Nothing chose them:

- Steps of up to 500,000 rows ran on the carriers of virtual threads, in one queue with the cheap refreshes and the reads of the log. Larger ones took an equal share of the cores.
- A late panel held its client's connection for 30 s. A pool of 1,024 connections serves 2,400 panels a second only if their mean latency is below 0.43 s.
- The gateway's queue delayed a slow shape by 10 to 30 s. Its time literals aged meanwhile, and its view stepped backwards.
- [Refusals](load-shedding.md) began after a minute with a slow median, and hit all shapes alike.

## Options

| Option | Verdict |
| --- | --- |
| Waiting refreshes share one step at a later cut | Not built. It saves only a step's fixed cost, and half of the panels have their own time literals. |
| A worker cancels steps that have waited too long | Not built. The other workers of the group have computed their parts by then, and a view that is behind could never catch up. |
| A worker refuses late refreshes, and steps their views in the background | Not built. The gateway's queue hides most of the backlog from the workers, and lookups and scans would not be covered. |
| Workers run the cheapest work first, and a gateway refuses a shape while its earlier queries are late | Chosen. Nothing is canceled, the late query is the view's catch-up, and no call changes. |

The rules:

1. A step of over 40,000 rows runs inline only while the pool has no queue and half of the carriers are free. While many steps wait, a start takes its turn behind them, and no longer a third of the cores from threads of its own.
2. After 10 s with 64 queries that are over 1 s late, a gateway refuses a shape that has more late queries than timely answers. It does not in an outage, while the backlog shrinks, or in a shape's first minute.
3. Of the queries that are 2 s late, the 64 oldest continue, and at most one for each shape without timely answers. Such a shape is tried again when there is room, or every 10 s.
4. When a step is canceled, the next one follows the running steps before it. It used to start from the view's state, and so repeated a running catch-up.

## Method

The standard workload ran on 8 virtual AMD EPYC cores, with a switch that turned the rules on and off within one run. Each figure is one phase of one run.

The first attempts restricted both workers to 2 cores at 400,000 and 500,000 changes/s. That did not reproduce the problem. Workers that use 3 cores when they have them held the load on 2, with a p99 of 0.4 to 1.7 s,
because reads of the log grow and become cheaper. On 1 core they answered 15 to 45%, and cheap deltas took over a second although their scans took 9 ms. Two thirds of the requests for views were then hedges between the two starved workers.

The later runs have 100,000 changes/s, 2 cores for each worker, and a build in which each scan also spins in proportion to its rows. That stands for a higher rate of changes in the steps alone.
The load is the workers' demand over their cores, estimated from the scans' row counts. The client's pool is scaled with the rate in the second table, to 256 connections. No checked answer was wrong.

## Figures

At 1,000 queries/s and about 175% for 50 s, with rules 1 and 2 only:

| | Answered, after the first 20 s | Median | Pending | The last failure after the overload |
| --- | --- | --- | --- | --- |
| Off | 42 to 61% | | Up to 15,000 | 25 s |
| On | 90 to 93% | 15 to 36 ms | 500 to 880 | 20 s |

The late queries from before the detection kept their connections, and each shape was admitted again whenever its catch-up ended. At 600 queries/s and about 220%, that filled the smaller pool: cheap panels waited for
connections, which left the cores to the costly ones. Rule 3 followed, first with a limit for each shape alone.

| At 600 queries/s for 30 to 45 s | Answered, in the last 10 s | Pending | Failures end after |
| --- | --- | --- | --- |
| 220%, off | 22 to 25% | 13,700 and rising | 15 s |
| 220%, one late query for each shape | 52 to 53% | 7,700 and rising | Not measured |
| 220%, all rules | 84% | 180 to 220 | 15 s; 0.5% fail after 5 s |
| 140%, all rules | 93 to 94% | 150 to 170 | 20 s; 0.2% fail after 5 s |

Rules 1 and 4 were not measured alone. Rule 4 has a test that counts the rows.

One run at about 50% of the workers' cores had these p99 values, and no error: 84 ms with a worker paused and 54 ms after it, and 51 ms with one killed and 70 ms after its restart. That worker became warm after 41 s.
The other one was slowed to a twentieth before then, which gave 9.7 s, because a gateway prefers a warm group to a responsive one. The window held only its last one to five minutes of rows.

Two runs had no added cost, 30,000 changes/s and all rules, and none without the rules:

| Load | Result |
| --- | --- |
| `bench overload --scenario queries`: 8,000 queries/s for 25 s, against a capacity of 6,423 | 87% of the capacity was served, no query timed out, and the p99 was 142 ms from 5 s after the end and 33 ms from 10 s. Rule 2 began to refuse after 10 s, and the rule for surges never did. A refusal took 24 ms at the median and 25 s at the p99. |
| 400 analysts over 11M rows, beside 400 panels a second | No panel failed after the cold start, and their p99 was 73 ms. Of 1,309 analysts' queries, 145 timed out after 90 s. |

## What did not pay

Three quarters of the pool's threads paused while virtual threads waited for a carrier, so that reads of the log came first (749270d7). With both workers on 2 cores the p99 was 0.8 to 14 s, against 0.4 to 1.7 s with all rules off, and the median was no better.
That phase came earlier in its run, so compilation may explain a part. Reads of the log probably take whatever time they get, in smaller batches. With a threshold eight times as high, 91% were answered with it and 90% without. Removed.

## What remains

- The first 10 s of an overload fill the clients' pools. An earlier refusal would fail panels in a failover.
- The refused views have to read the rows that they missed, so the workers stayed saturated for 15 to 20 s after an overload of 45 s. The target is 10 s. A view whose changes have been freed starts over.
- If the fixed costs or the reads of the log saturate a worker, all shapes are late alike. Refusals then save no rows, and only the run with 8,000 queries/s has exercised that.
- The analysts' timeouts probably come from the gateway's queue. It serves the newest first once one has waited 10 s, so in a closed loop the oldest wait for their full minute, and then start together. [Since solved](bugs/query-queue-starves-oldest.md).
- The loss of one worker moves all views of its group to the other one, from their checkpoints. The group could keep its other views and ask the lost worker's replica, but it now divides its shards anew, and is cold until it has loaded them.
- The varied workload was not run with these rules.
