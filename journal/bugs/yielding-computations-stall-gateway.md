# Long computations that yield stalled a gateway

- **Found by:** the developers, which are models, as a [suspicion](../flaky-tests.md) from a test program.
- **How it showed:** On separate processes, a gateway with two carriers ran 4 to 30 cross joins. A new connection's small query waited until their timeout of 12 s, in 5 of 5 trials. A worker with two carriers did not stall.
- **Cause:** The scheduler of virtual threads has several queues. A carrier stays with one until it is empty, and a thread that yields returns to its carrier's queue, so the others starve: a dump showed 58 queued tasks.
  `CarrierWatchdog` adds carriers when its probe does not run, but it submitted every probe to the same queue. If a carrier served that one, it saw no stall. That depends on the order in which threads first use `ThreadLocalRandom`.
- **Fix:** A new platform thread submits each probe, so the probes sample all queues. In the same 5 trials the slowest query took 0.06 to 0.34 s. The calls of `Thread.yield` are unchanged.
- **Rejected, not built:** Parking until no thread is queued. Without a bound, a busy gateway would starve a refresh that meets such a check; with one, the queue need not become empty.
- **Failed:** Three cluster tests and the first test programs passed without the fix, presumably because their probes had a queue that no carrier served.
- **Cost:** At most 40 short platform threads a second while tasks are queued, and one for each addition of carriers. Three alternating runs of 7 s, with two carriers on each node of a busy 32-core host, show no difference beyond the noise:

  | Queries a second | Before | After |
  | --- | --- | --- |
  | A panel, 32 clients | 8,689, 10,940, 12,006 | 8,482, 11,809, 13,353 |
  | A scan of 3M rows, 4 clients | 137, 168, 158 | 155, 160, 152 |

- **Test:** `CarrierStarvationTest`, in 16 JVMs. Without the fix, its prototype stalled in 5 of 32, so the test can pass by chance.
