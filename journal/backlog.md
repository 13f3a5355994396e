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
