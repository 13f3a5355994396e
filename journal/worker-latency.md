# A worker's collector and threads

## The cold start that no core count shortened

Workers used ZGC. In a cold start its minor cycles lasted 8 to 36 s, the workers used 2.4 of 20 cores each, and their threads were in
uninterruptible sleep. Wrong guesses were priority inversion with the scan threads, deoptimization and too few carrier threads. An earlier
test of committing memory had given 1.5 GiB/s, probably on memory that the host had already backed.

The virtual machine returns free pages to its host, so the first touch of a GiB takes up to 5 s. Eight processes do that in parallel at
nearly the same rate each. ZGC commits its heap as one file, which we infer serializes that cost; G1 and Shenandoah fault pages on the
threads that use them.

## Collectors and scan threads

Single runs of `bench dashboards --scale 0.1` at 2,400 queries/s, on an idle virtual AMD EPYC with 32 cores. No checked answer was wrong.

| Changes/s | Workers | Analysts | p50 | p99 | Ad hoc queries/s |
| --- | --- | --- | --- | --- | --- |
| 200,000 | G1 | 0 | 6 ms | 52 ms | |
| 200,000 | G1 | 4 | 17 ms | 197 ms | 17 |
| 200,000 | G1, and a scanner | 4 | 35 ms | 260 ms | 13 |
| 200,000 | Shenandoah, and a scanner | 4 | 27 ms | 220 ms | 18 |
| 200,000 | G1; scan threads in `SCHED_IDLE`, all nodes in one session | 4 | 13 ms | 169 ms | 14 |
| 400,000 | G1, 5 scan threads each, and a scanner with 12 | 4 | 31 ms | 427 ms | 13 |
| 400,000 | Shenandoah, 5 scan threads each | 4 | 13 ms | 125 ms | 10 |
| 200,000 | G1, 5 scan threads each (chosen) | 4 | 10 ms | 118 ms | 10 |
| 400,000 | G1, 5 scan threads each; answers not checked | 4 | 15 ms | 311 ms | 7 |
| 200,000 | ZGC with a committed heap of 15 GiB, 5 scan threads each | 4 | 12 ms | 89 ms | 12 |

The third run waited 280 core-seconds for its host, the chosen one 122, the last one 7, and the others at most 70.

Analysts hurt in two ways. Their hash tables survive young collections, so G1 paused each worker for 30 to 70 ms several times a
second. And their scans occupy every core, where a low priority helps little: Linux groups processes by session before it compares
priorities, and a woken thread can wait for a tick.

So a worker that is answering from its cache runs scans on a sixth of the cores.

Generational Shenandoah had the best p99, for 1.6 more cores at 200,000 changes/s, and became the default of large local workers. That
was wrong: in the first cold start at 1M changes/s, a worker on Temurin 25.0.3 crashed with SIGSEGV in `ShenandoahMark`. Workers use G1.
ZGC with a committed heap is the next candidate: it has one run, on the quietest host, and none with a nearly full heap.

The remaining slow queries cluster at the first run of each new shape.

## With views at 1M events/s

Figures are from single runs. The first four changes were tried on 14 cores of a busy machine, at 350,000 changes/s and 900 queries/s; the others at the full load.

| Change | Before | After |
| --- | --- | --- |
| One vector species for each element type. A 256-bit `IntVector` beside 512-bit ones made C2 box them. | 3.1 GB/s of garbage a worker | 1.5 |
| A minimum young generation and early tenuring, measured together with the row above | Pauses of 17 to 38 ms, about six a second; p99 200 to 1,000 ms in 5 s intervals | 1.4 a second; 77 to 320 |
| A benchmark's or demo's nodes share a session, measured together with the faster kernels. With autogroups, a scan of low priority had competed with other nodes at full weight. | p99 77 to 320 | 48 to 180; later in that run, 120 to 380 |
| A young generation of at least 30%; tenuring at the first collection | | Rejected: evacuation failures, and a full collection of 440 ms |
| Workers run at nice 4, below the log and their own compilers. In one session, their threads had raised the acknowledgements' p99 to 450 ms or more. | | Not measured alone |
| A keyed change's removed versions are gathered before they are sorted | 73 ms for a read of the keyed changes, at the median | 13 |
| 10 collector threads instead of 23 | Pauses of 2.0 s a minute | Rejected: 3.5 s |

Not measured alone: one lookup for a row group's columns (4% of a worker's CPU before), slower replacement in a full column cache (27% of its garbage before),
a pause goal of 60 ms on gateways, and answering a delayed refresh from a copy of its view.

A scan thread of low priority delays safepoints when all cores are busy: up to 7 s a minute at nice 12, in a cold start. A separate scanner process avoids that, but
would take its heap from the workers.

In one cold start, `PackedLongs.write` ran in the interpreter for 30 s and took a third of a worker's CPU. We infer that it had been deoptimized, and was waiting for the
starved C2 threads. Its loop is now a method without rare branches.
