# Dashboards through outages

All figures are single runs of `bench failover` on 8 shared cores of a busy machine (load average 100 to 220 on 32), at `--scale 0.01` and 80 queries a second
unless stated. Every checked answer was right.

## The object store is down for a minute

| Run | Result |
| --- | --- |
| Before | 643 of 1,534 keyed aggregates failed, about all that were due in the outage |
| After | None of them failed. The cluster had not become warm before the outage, and 455 panels over history that had no view yet, as far as the timeline shows, failed. |
| After, again | The machine was too busy for a warm-up, and most panels timed out before the fault. 355 of 494 key lookups failed. |
| After, at `--scale 0.002`, 32 queries a second and 4 shards; warm | None of 4,000 panels failed; p99 435 ms |

The first guess was that moving windows ran out of rows. The logs showed otherwise: a worker was loading a new snapshot ahead when the store went down, and any failed
step of upkeep dropped the table's whole segment store, which could not be loaded again. A log outage of 20 s did the same. A store now stays on its snapshot and retries.
It also loads a new column's files at once, instead of within a minute.

Windows would have run out too, after 30 s, once their middle was evicted. Raising that lookahead for every bound would load rows beside each of a holiday calendar's fixed
bounds, so only a bound that has moved gets 90 s. It is a separate load, so that a refusal for lack of memory leaves the 30 s. Its memory at full scale was not measured.

These still needed the store; [the second has since been fixed](bugs/panels-fail-in-store-outage.md):

- A key lookup is a scan at the gateway's snapshot. It fails if that snapshot was committed just before the outage, and no worker had read its files.
- A keyed panel with a new column makes every later change of the table need that column's files, also for the other panels.
- A window that jumps, as at the end of an hour, unless a cube has its next slices.

## A silent scanner or log host

A scanner that had failed a call was avoided for 5 s, but stays registered for 40 s, so scans would wait `query.worker-timeout` for it again and again. It is now
avoided until it answers a probe. At this scale panels hardly use scanners, so no gain was measurable: the p99 was under 0.8 s before, at 160 queries a second, and no
5 s had one above 0.6 s after.

A read of sealed entries rotates through the holders, among them a paused former replica, on which it waited 5 s. The simulation showed this with more reads than the
live replicas queue. An attempt on a node other than the leader now ends after 250 ms, and each further one gets as much more.

Pausing each of the three pairs of a log and a metadata node gave a p99 of 1.5, 1.2 and 2.1 s in the next 5 s. The last pair had ZooKeeper's leader: its followers left it
after about 0.9 s, and the shard had a new epoch after about 1.7 s. Leaving it after 6 missed heartbeats in place of 8 would gain at most 0.2 s, and was not tried, because
its cost in needless elections could not be measured here.

## Restarts

At `--scale 0.002`, with the [new start of log nodes](log-restart.md): writes resumed 3.2 s after the three log nodes were started, and 12.6 s after all 11 nodes
were. In the second case a log node opened its log in 1.1 s; the rest is the start of JVMs and ZooKeeper. The p99 was within 500 ms after 5 and 25 s.
