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
