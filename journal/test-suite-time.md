# The duration of the test suite

## Problem

The suite took 25 to 28 minutes on 32 cores, and the target is 12. All figures are single runs on a virtual AMD EPYC with 32 cores and 125 GiB, which other
builds kept at a mean load average of 85. That inflates wall times much and CPU times somewhat. **The new schedule has no complete timed run yet.**

A listener recorded each class's CPU time with that of its child processes, in a run of release 0.3.0 that took 27 minutes and passed:

| Part | Core-seconds | Note |
| --- | --- | --- |
| Maven, with javac, Error Prone, Checkstyle and the formatter | 580 | The formatter and Checkstyle alone take 39. |
| `sonmar-simulation` | 4,200 | Four classes are 95% of it. |
| `sonmar-testing` | 14,000 | 110 classes, 7,300 s of wall time and 1,663 node processes |
| Other modules | 1,500 | |
| All | 20,600 | 10.7 minutes of 32 cores |

So the schedule was the larger loss. For the first 6 minutes, modules waited for their dependencies' tests and used 3 to 12 cores. Six forks of cluster tests then
used about 2 cores each, because most classes wait for one query or one timer. We had assumed five.

## The schedule

Maven 3 starts a module only after its dependencies' tests. Therefore `bin/test` builds once, and starts one Maven for each stage.

| Way to resolve the built modules | Result |
| --- | --- |
| The `compile` phase again | It gives directories, which the class archive cannot cover. |
| A private local repository | An installed copy of the same version would hide it. Not built. |
| Chosen: `jar:jar jar:test-jar`, which find their output up to date | A stage without tests took 7 s, and rewrote no module's jar. |

The simulation needs no real time, so it runs at nice 10 and takes the cores that are idle during `ChaosTest` and the demo. We avoided nice 19, because a simulated thread
waits at most 60 s for a library's monitor. Beside both, `ChaosTest` passed in 93 s, which includes the creation of the class archive.

The first attempt had 12 forks. The longest classes are the tests of full heaps, so they all start together, and the suite's processes reached 75 GiB resident. With the
other builds, that exhausted the machine's memory. It stalled for 9 minutes, three tests timed out or lost their sessions in that time, and we ended the run. The default is now 9 forks, which with
the other stages should still fill the cores. Their peak is extrapolated to 60 GiB.

## CPU time

`WorkloadCommandTest` used 1,250 core-seconds and `StoredClusterTest` 480, with the optimizing compiler on short-lived nodes. `StoredClusterTest` and three of the
six workload tests now use C1 alone, as other cluster tests do. The former then took 410, on a busier machine; the latter's gain was not measured alone.

These options were not taken. For the nodes, each figure is the CPU time of 11 of them at their start, and after 200 small statements and five loads. The defaults gave 30 and 57 s,
and 26 and 48 s with only a log option added, so differences below 15% are noise.

| Option | Result |
| --- | --- |
| `-XX:CompileThresholdScaling=5`, because C1 is a quarter of the nodes' time | 23 and 53 s |
| No transparent huge pages | 28 and 55 s |
| No bytecode verification | 25 and 48 s. The archive already has over 90% of the loaded classes. |
| `-XX:ActiveProcessorCount=4` | 23 and 43 s. It may gain, but the heap tests would run with fewer threads than production. |
| One cluster for the tests of SQL semantics | Not built. About 12 classes have default options, so it saves at most 300 core-seconds, and they would have to share one namespace across forks. |
| Huge pages for the simulation | 0.39 and 0.34 s for a seed of the log, against 0.43 and 0.37. That is about 1.5% of the suite, and the option exists only on Linux. |
| Tuning the simulation's code | Its profiles are flat. The largest items are the event queue, with 13% of the log's, and collisions of constant hash codes, with 10% of the system's. |

If the suite still exceeds 12 minutes, CPU time is the limit. The largest cluster classes are `AggregateHeapTest` (650 core-seconds), `RowShapeTest` (510), `GatewayHeapTest`
and `LogReplyHeapTest` (350 each).

The first run with the commit shard exceeded it. Beside one other cluster and a second simulation, the cluster stage alone took about 15 minutes, and so did
`LogSimulationTest`, whose seeds now also run a commit shard.
