# Three failures of panels without a confirmed fix

All three were found by the developer, which is a model, in benchmarks.

## A stall without a fault

[At 3M changes a second](../scale.md), a third of the panels failed for 40 s. That load was not run again. The code had two defects that could explain it:

- A worker trimmed a tail after `worker.tail-retention`, although a segment store still read through the older snapshot. Every refresh would then wait for the tail's rebuild.
  The trim now waits for the store, which costs the tail's memory meanwhile. Only the position that the store requires is tested, in `SegmentStoreTest`.
- A load that outlasted the retained changes was discarded and repeated. The changes that a load or partition lacks may now take five times the usual limit.
  `SegmentStoreTest.retainsTheChangesThatAPartitionLacks` tests the partition's case.

Neither is confirmed as the cause, so the README lists the stall as open. It has no expected-failure test: it was seen once, on many hosts, and no smaller load is known to show it.

## Dimension joins fail in the varied workload

This is open. The lead was that `CpuThrottle` charges elapsed time. By its code, a query sleeps only after 32 slices, and waiting counts at most 10 ms for each, so only a query with
many checks on a saturated gateway can be affected. A virtual thread has no CPU clock, and [the same change for scans](../views.md) made the p99 worse. Nothing was changed, and the
workload was not run again, because it needs an idle machine.

The likelier cause, by the code: `products` changes five times a second and is too large for a worker's copy, so nearly every join scans its 100,000 rows, on the
few threads that scans have beside refreshes and analysts. `RefreshCostTest.changeOfADimensionReadsOnlyItsChangedRows` shows that scan and is expected to fail; it
does not show the timeouts. Removing the scan needs [a copy of the dimension that follows its changes](../varied-panels.md).

## Some panels fail while the object store is down

Two triggers are [fixed](panels-fail-in-store-outage.md), and one is open.

## Recovery at a small load

One run with [disjoint stores](unused-segment-stores-evict-window.md), on 32 shared cores with a load average of about 50. All 18 checked answers were right.

```sh
bin/sonmar bench failover --heap 10GiB --workers 4 --analysts 1 --scale 0.002 --query-rate 64 --warm-up 60s --downtime 30s --duration 40s \
  --timeout 10s --checks 2 --faults kill:worker-1,stop:worker-2,stop:log-2,kill:object-store,kill:worker
```

| Fault | Failed of 1,920 panels during it | Failed of 2,560 after the return |
| --- | --- | --- |
| A worker is killed or paused, or a log node is paused | 0 | 0 |
| The object store is killed | 27 | 1 |
| All workers are killed | 1,920 | 1,066; the p99 was normal after 35 s |

Another at commit 673213a5, with a load average of 100 to 230. All 18 checked answers were right, and no panel failed in the last 20 s before the next fault or the end.

```sh
bin/sonmar bench failover --heap 5GiB --workers 4 --analysts 1 --scale 0.001 --query-rate 32 --warm-up 90s --downtime 30s --duration 60s \
  --timeout 10s --checks 2 --faults kill:worker-1,stop:worker-2,stop:log-2,kill:object-store,kill:worker
```

| Fault | Failed of 960 panels during it | Failed of 1,920 after the return |
| --- | --- | --- |
| A worker is killed or paused, or a log node is paused | 0 | 0 |
| The object store is killed | 19 | 2, in the first 5 s |
| All workers are killed | 960 | 874, in the first 40 s |

With `--warm-up 60s --duration 25s --faults kill:object-store,stop:object-store,kill:object-store`, 21 of 5,280 panels failed, one of them after a return. None was a keyed
aggregate, a key lookup or a dimension join. Five were first runs of new literals. The other 16 were probably their repetitions, but the report does not say whether a panel had a view.

An earlier run of that kind, at twice the load and before [the outage's fixes](panels-fail-in-store-outage.md), had a load average of up to 400, and 2,870 of its 2,880 warm-up panels failed before any fault.
