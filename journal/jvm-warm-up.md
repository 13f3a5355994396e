# JVM warm-up

## Problem

`ChaosTest` failed on 2 cores, and the cluster tests took 14 of CI's 18 minutes. In 200 s of that test on 2 cores, C2 took 124 of the 400
core-seconds, C1 50, and the main threads, which start the nodes, 52.

All figures are from 2 reserved cores of a busy virtual AMD EPYC, on JDK 25.0.3. They are single runs unless several values are given.
Two runs of nearly equal options differed by up to 15%.

## From the start of 11 nodes to the first answer

The answer is an aggregate after `CREATE TABLE` and `INSERT`.

| Option | CPU of all nodes, s | Wall, s |
| --- | --- | --- |
| None | 69.5 | 36.5 |
| Without `--add-modules=jdk.incubator.vector` | 74.2 | 39.4 |
| That, with an ahead-of-time cache: linked classes and method profiles | 49.6 | 26.4 |
| The same cache without its profiles | 39.7 | 21.5 |
| The same cache and C1 only | 29.2 | 16.3 |
| That, without transparent huge pages | 32.9 | 18.4 |
| Chosen: a class data sharing archive, and only the requested subcommand's options | 44.2 | 23.9 |

Three alternating runs of the whole change took 85, 70 and 72 s of CPU before and 47, 33 and 46 after; the answer came after 45, 37 and 38 s against
25, 18 and 24. The later build also had other changes, among them to the log nodes' start.

We expected the ahead-of-time cache to win, and rejected it:

- Its profiles made the start more expensive, probably because they start C2 earlier. Their effect on the time to steady state was not measured again;
  [an earlier trial](request-path.md) found none.
- An incubator module turns off its class linking. We made our own kernels run without the Vector API, but Trino's Parquet reader needs it, so only
  metadata, log and object store nodes could link. That change was dropped.
- A static archive with `-XX:+AOTClassLinking` for those three roles crashed a metadata node in `AOTLinkedClassBulkLoader`.
- Training it on 10 s of the fault test's load took 135 core-seconds. The archive takes 15 for `TrainingRun` and 15 for the dump.

The archive [was rejected before](processes-and-transport.md) because one start hardly repays it. That is still so, but every further start or restart gains, and
the tests start dozens of clusters. Picocli's classes are too old to be archived. Its reflection over every subcommand was 13% of the CPU of a start with the
cache and C1, so `main` builds only one. That change was not measured alone on nodes. `sonmar settings` took 0.79 to 1.13 s of CPU before, 0.68 to 1.01 with it,
and 0.66 to 0.73 with the archive too.

## The fault test on 2 cores

`bench chaos --seed 1 --faults 6 --rate 20`, stopped after 200 s. The first fault waits until the cluster serves every type of operation.

| Options | First fault, s | Second round, s | Result |
| --- | --- | --- | --- |
| None | 102 | 182 | Stopped |
| Archive, and C2's call thresholds times 20 | 65 | 122 | Stopped. C2 fell to 29 core-seconds, but the profiling code that awaits it took the difference. |
| C1 only | 45 | 121 | Stopped |
| C1 only and a cache without linking, under a profiler | 35 | 81 | Stopped at 100 s. 7% of all CPU was one Vector API loop, and 2% generated method handle classes. |
| Chosen: C1 only, archive, scalar loops, no customized method handles | 30 | 54 | Passed in 88 s |

Only C2 compiles the Vector API to SIMD instructions, which [the earlier trials of C1](overload.md) overlooked. `-XX:MaxVectorSize=16` selects the scalar loops.

C1 lowers peak speed, so it is used only by `TestCluster`, and by `bench chaos` if its nodes outnumber the cores. The test's limits, load and seed are unchanged.
The cost is coverage: C2 and the vector loops now run in unit tests, in-process clusters, `WorkloadCommandTest`, `SecurityTest`, and `ChaosTest` on 13 cores or more.
Production nodes compile as much as before.

The test then failed twice, after the nodes had been moved into one session and tiering to nice 10:

| Scheduling | Maintenance calls that succeeded | Longest stall of event writes, s |
| --- | --- | --- |
| A session for each node, as above | 9 of 11 | 14 |
| One session, tiering at nice 10 | 1 of 18 | 26 |
| One session, tiering at nice 2 | 3 of 14 | 21 |

Linux divides the cores among sessions first. Nodes that outnumber the cores now get a session each and tiering gets nice 2; the test's load generator uses C1.
It then passed 3 of 3 runs, in 107 to 129 s with the archive's creation. Where the kernel does not group sessions, as in a container with a CPU
controller, it will probably still fail on 2 cores. The campaign of 50 faults on 8 cores was not repeated.

## Scheduling of the suite

The simulation ran its classes one after another on 8 cores, for 12 to 14 minutes. On 32 cores it now has two forks. Maven starts a module only after
the tests of its dependencies, which delays the cluster tests by about 2 minutes; that is unchanged. The whole suite was not timed after these changes.
