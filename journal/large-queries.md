# Keeping large queries from refreshes

## Problem

`lag() OVER (PARTITION BY customer_id)` over 9M events, on a worker with a heap of 1.5 GB, succeeded alone. Of four copies, three failed with
`53200`. Forty copies of `max(md5(n::text))` over `generate_series` let a gateway answer 31 of 1,000 panels. The causes:

- A window held its whole hash partition in memory, and a reservation that could not spill failed if the pool was full.
- The pool's last eighth was for all small budgets, which includes the start of every large query.
- A scan thread's join or aggregation started virtual threads, and a task's first partition ran on one, all at normal priority.
- Interrupting one thread closed the spill file's channel for all, so another thread's "canceled" could overtake the real error.
  This follows from the code; a test with a failing join did not hit the race.

## Options for memory

| Option | Verdict |
| --- | --- |
| Admit by an estimate | Not built: nothing predicts the number of groups or a filter's selectivity. |
| Block in the reservation | Not built: waiters hold memory, scan slots and outputs on other workers, and can deadlock. |
| Take a permit if one is free; otherwise release everything, wait, and run again | Chosen. A query is a pure function of its cut, and one that runs alone never starts over. |

One query on a node may grow to its limit whatever the others hold. It cannot wait for them to shrink, since their retained outputs may be
waiting for it, so the pool can be overcommitted until they next grow. Spill permits belong to the gateway: a worker's queue runs every
query's first stage before any second one, so the outputs of all 40 would be on disk at once.

## Options for CPU

| Option | Verdict |
| --- | --- |
| A platform thread of low priority for a gateway's slow shapes | Not built: in a cold start every shape is slow. |
| Sleep at cancellation checks after 100 ms between checks | Replaced. A virtual thread has no CPU clock, so ten slow replies would make a refresh long. |
| Sleep after 32 slices of 2 ms | Chosen, with `CarrierWatchdog` for loops that have no check |

## Figures

Single runs on 8 cores of a busy machine, at load averages of 120 to 320, so latencies compare only roughly. The panels are 100 a second from pgbench.

| Load | Before | After |
| --- | --- | --- |
| None | p99 13 to 24 ms | p99 11 to 188 ms |
| 4 windows, the first on a new worker | 3 failed; p99 1.5 s | None failed for memory; p99 3.0 and 5.4 s |
| 4 windows again | | p99 63, 89 and 130 ms |
| 40 windows | | 3 ended in 20 s and the others waited; p99 125 ms |
| 4 and 40 windows, with a scanner | | p99 35 and 32 ms, against 11 ms without load |
| 40 computations on the gateway, started together | 3% of panels answered | 77 to 96% answered; p99 0.6, 5.9 and 7.7 s, and under 100 ms once all were throttled |

`bench overload --scenario analysts` at scale 0.005 gave a p99 of 167, 843 and 161 ms before, during and after, and no error. Forty analysts
completed 9 queries in 40 s, and one completed 7 in 15 s: first attempts are wasted. The old code, at scale 0.015, let 37% of panels time out.

## What remains

- The p99 rises by more than 1.5 times. A profile shows no operator on the worker's carriers any more, but its collector pauses for 5 to 15% of the
  time, 30 to 70 ms at once. Opening fewer partitions at once made no visible difference. A scanner takes those pauses off the worker.
- The stall during a worker's first large query is not explained. Parquet decoding on carriers was a wrong guess.
- A gateway does not throttle a query's first 32 slices, so queries that start together delay panels until all have used them. Yielding after each slice did not help visibly.
