# Prepared panels

## Roofline

A refresh needs one read and one write on the client's socket, a share of a cut round, and one message to a worker and back. The floors are the estimates of
[the request path](request-path.md), for warm caches and batches of 16, with the worker's steps added.

The costs are async-profiler samples of one run before this change: `bench dashboards --scale 0.005 --change-rate 50000 --analysts 0`, at 2,400 queries/s on 32 AMD EPYC cores
that other work kept saturated. They show proportions, and are higher than on an idle host. Ingest, compilers and collectors are left out.

| Step | µs a query | Floor |
| --- | --- | --- |
| Gateway: parking and waking threads, pollers, timers | 340 | 20 |
| Gateway: client socket, protocol, parser, session | 190 | 55 |
| Gateway: folding, pushdown and scan bounds | 85 | 7 |
| Gateway: analysis of the fragment for its view | 25 | 1 |
| Gateway: encoding the fragment | 35 | 2 |
| Gateway: other execution, merging and sorting | 270 | 20 |
| Gateway: transport and cut round | 110 | 15 |
| Worker: parking and waking threads, timers | 290 | 10 |
| Worker: transport | 110 | 20 |
| Worker: decoding the fragment | 63 | 2 |
| Worker: analysis of the fragment, and finding its view | 85 | 2 |
| Worker: building operators | 59 | 2 |
| Worker: checkpoints | 92 | 5 |
| Sum | 1,750 | 160 |

We expected the fragment to be the largest item. All that a prepared panel can remove is about 350 µs, and the scheduler takes 630.

## The template

`PanelTemplate` takes the comparisons of the time column with a constant out of a fragment, with that column's bounds and the cut. What remains is the same for `now()` and for moving literals.
The gateway keeps its SHA-256, and the worker its analysis, for as long as a view uses that. The delta's stages are then the same objects at each refresh, so the segment store can keep its own analysis of them.

| Option | Verdict |
| --- | --- |
| Cache the gateway's whole execution by the statement's text | Not built. Join order, inlined bounds and empty scans depend on the constants and on other tables, and each would need a proof that it still holds. |
| Send the template's bytes every time, and memoize their decoding | A join's rows would still be sent with each refresh. |
| The worker returns an ID | Needs state on the gateway for each worker and panel. |
| A content hash, and the template on request | Chosen. Gateways share the worker's entry. After a failover each panel costs one more round trip. |

This removes the rows for analysis, encoding and decoding, about 200 µs, less the cost of a hash lookup. **The gain was not measured after the change.** The gateway still folds and bounds each query, and a checkpoint still carries its fragment.

## The scheduler

Each timed wait woke the JDK's timer thread, 30 µs a query on both nodes together. The hedge's delay and a poll's wait now use a timer wheel. That was not measured alone.

With one carrier thread for each core, a burst of queries wakes as many threads as it has queries. These are single runs at 10,000 events/s and 2,400 queries/s, before prepared panels, with
`-Djdk.virtualThreadScheduler.parallelism` on the gateway and the workers. The host's load average was about 100 and changed between them, so they are a lead and not a result.

| Carriers | Scheduler's µs a query, gateway and workers | End of the cold start's backlog | Failed panels |
| --- | --- | --- | --- |
| 32, the default | 138 and 141, while it had a backlog | 85 s | 63,448 |
| 8 | Not profiled | 35 s | 2,822 |
| 4 | 63 and 34 | 30 s | 0 |

Fewer carriers may also shorten a cold start, because they leave the compilers more cores, and share fewer of the counters in profiled code. The default is unchanged: a fixed number would limit
ingest and large merges, and no run on an idle host has shown its effect on the p99. `VirtualThreadSchedulerMXBean` can raise the number while threads are queued.

## What slow refreshes wait for

In one run at 50,000 events/s, with a timer around each phase, about 3% of the refreshes took over 15 ms on their worker. About 55% of that time was the wait for the log's changes, and a quarter the scan of the delta.
The previous step of the same view, applying the delta and computing the output were under 5% together. Garbage collection was not separated, and at 1M events/s scans will weigh more.

Stepping a view ahead of its request would remove only the scan's share, and was not built. With a template, a later window is `bindWindow` with other times.
