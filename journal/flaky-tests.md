# Flaky tests

## A metadata election that never ended

`EnsembleRecoveryTest.serversAreWipedOneAfterAnotherWithoutLoss` failed once in CI: a wiped server did not serve within 60 s.

The wrong guesses were a slow disk, votes of different election rounds, a lost wake-up of a virtual thread, and an exception that
the test's starter thread swallowed. A loop of the test with ZooKeeper's log on hung in 3 of 1,612 runs, each time after the
thread `WorkerSender` had died of a `NullPointerException`. That peer never sends a vote again, so with one server down the
other two have no quorum until one is restarted. Any loss of the leader could cause this in production.

`QuorumCnxManager.connectOne` looks up a connection twice, and the connection to the stopped leader closes in between. The second
lookup belongs to the multi-address feature. ZooKeeper's configuration file turns it off by default, but the field of an embedded
`QuorumPeer` starts as true. `EmbeddedPeer` now turns it off.
The loop then passed 2,800 times.

## Found by repeating the suite under contention

The suite ran on 8 virtual cores with up to three clusters at once, with a disk of 1,500 operations a second, with
`-XX:ActiveProcessorCount=32`, and on 2 cores.

| Failure | Cause | Remedy |
| --- | --- | --- |
| `ClusterLoadTest` counted 8 of 16 panels | A load generator began its schedule after its first request, and left out what was due before | The schedule begins at the agreed time |
| `58000` while all metadata disks were full | A token from just before the outage needed a lower pin, or a catalog version that only the other gateway had seen | See below |
| A gateway's first scan failed during a metadata outage | It read the membership on first use | It reads it when it starts |
| `53100` just after full log disks were freed | The test waited for each node's own disk, but a leader learns of the others from heartbeats | It waits for `sonmar_log_writable_nodes` |
| `CommitDuringPlanningTest` never committed after a call | It chose steps by index, and concurrent calls reorder them | A missed step is chosen by name |
| `FragmentCacheTest` counted a miss in a warm cache | A slice that is scanned at a later cut restarts the query that waits for it, whenever that scan ends | It waits for one refresh of all panels without a miss |
| `ConcurrentHistoryTest` got no error from a restarted worker without an object store | Rendezvous hashing was balanced over 16 shards, and gave the first four to the other worker | The first 2, 4, 8 and 16 are each balanced. One of 8 workers that leaves now moves 6.6 shards instead of 4.9; one of 4, 5.5 instead of 5.3. |
| `ConcurrentHistoryTest` again got no error in three minutes | From the code and the logs: the restarted worker was not warm, so tails and keyed files went to the other one. The few other files can all hash to it too, and be in its cache. No statement was slow. | The test restarts both workers, so that no cache has a file. |
| `TpcdsTest` lacked a row of query 75 | While a group table indexed only its first key, a numeric key column took the least value of rows from different groups | That index is used only if every key keeps its first value |
| `SpillTest.joinsBuildSidesThatFitOnlyOneByOne`: 18 of 60 runs failed on a busy machine | Up to 32 partitioned joins of a union ran at once, each sized for a quarter of the memory limit | They run one at a time; 0 of 60 failed. |
| `ChaosTest`: 113 of 266 reads succeeded, below its progress limit | Two clusters of cold JVMs, each sized for 32 cores, shared 8 | It runs alone, after the other tests. Its limits are unchanged, but this weakens it: it no longer runs under contention for CPU. |

### Tokens during a metadata outage

Keeping a superseded version pinned for a few seconds would have passed the test, and left every older token failing. Instead, a
disconnected gateway stores the pin in the background. That pin arrives when a blocking one would, so the query fails in no
additional case. For a version that it has not seen, it reads its own: if the log's barriers still match, the two differ only in
how much is archived. `sonmar.cut_offsets` and `sonmar.save_cut` need the exact version, and fail with `58000`. Asking the other
gateways for the version was not built, since they may be unreachable too.

### Not solved

- When one thread of a spilling query failed, the interrupt closed the shared spill file, and another thread could report `57014` first. Since solved: the file is no channel (`SpillFileTest`).
- `ChaosTest` fails on 2 cores before its first fault: reads time out under its load, also with `-XX:TieredStopAtLevel=1`.
- `Thread.yield` is not fair among virtual threads on JDK 25.0.3. With 2 carriers and 4 threads that yielded every 5 ms, 22 of 24
  new threads had not run after 700 ms; with `parkNanos(1)` instead, 12 of 24. Long computations on virtual threads can therefore
  stall a node whose carriers they all occupy. [Since solved](bugs/yielding-computations-stall-gateway.md).

## A marker that nothing reads

`StoreOwnershipTest.nodeIsUnhealthyOnlyWhileAMarkerIsMissing` failed once under load: a backup succeeded after the test had deleted the first listed marker.
From the code, two threads of a new node can both write markers, and only one set is recorded. The test now deletes a recorded marker.

## A simulated import failed once

`SystemScenarioTest.commitWithALostReplyIsNotRepeatedAfterAnImport` failed in one build, and passed alone and on about 800 other seeds. The import's error was not recorded.
The probable cause is that both test JVMs wrote the same import files on first use, so one could rewrite a file that the other was importing. A file is now written once, under a lock.

## A removed rule went unnoticed

`SafetyRuleTest` removes the check of a commit against the head, and expects that same scenario to count rows twice. After unrelated changes it did not on the scenario's seed, although it did on 11 of 12 seeds.
The scenario cut the tiering node's link for 10 s with a session timeout of 12 s, which probably ended the lease before the commit could be repeated. With a session timeout of 30 s and the same fault and seed,
the missing rule is noticed, as it is on all of 30 seeds.
A model that did not write the change read it, and judged it as strict as before.

## `ChaosTest` on an overloaded machine

At 3b55c64e it broke three progress limits and no safety check, while over ten other clusters and two builds shared its 32 cores. Its cluster needed over two minutes before the first fault. The test is unchanged.

## A killed worker kept its port

`RowShapeTest` failed once when it restarted its cluster: the worker's port was in use. A killed process loses its command line first, and its sockets only after its memory is unmapped.
The launcher took the missing command line for the exit, and allowed 4 s more for the ports. That a worker with mapped segment files needed longer is the probable cause; the run left no evidence.
The launcher now waits for the ports for as long as the pid exists without a command line, up to two minutes.

## A slow statement was not logged

`QueryIsolationTest` expected one slow statement in the gateway's log, which takes ten such lines a second. The previous test had just ended twelve slow queries at once. The test now repeats its statement until the line appears.
A model that did not write the change judged it slightly less strict: the first execution need not be logged. The check for passwords is unchanged.

## A column missed the disk cache

`ColumnCacheTest` failed once: a column that it had read twice was not on disk. The read of a small file's footer puts its chunks into the reader's own cache, which has size 0 in that test but evicts on another thread.
From the code, both reads can hit there, and then neither reaches the disk cache. The test now clears the reader's cache before each read.
