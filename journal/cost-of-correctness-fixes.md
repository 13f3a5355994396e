# Cost of the correctness fixes

Release 0.3.0 added many checks to the write path of 0.2.0, which is commit cdba4a43. Three alternating runs on 32 cores compared that commit with e00d0677 for dashboards,
0994a6ee for upserts and 558f4a60 for first reads. By the medians, upserts are 13% slower, 36% more panels time out in the cold start, and the analysts' p99 is 31% higher. The panels' p99 and first reads are within the variation between runs.
Other load on the host affected the upserts, and the first pair of dashboard runs. Cached scans, conditional writes and Kafka sources were not measured.

```sh
bin/sonmar bench dashboards --scale 0.1 --change-rate 200000 --warm-up 45s --duration 45s --timeout 10s --checks 5 --seed 7311
bin/sonmar bench ingest --tiering on --mode upsert --warm-up 10s --duration 10s --seed 901
bin/sonmar bench scan --scale 0.04 --workers 1 --heap 6GiB --jvm-option worker=-Xmx3g --tier archive --set archive.heap-cache-fraction=0 --set archive.disk-cache-size=0
```

| Figure | cdba4a43 | With the fixes |
| --- | --- | --- |
| Panel p99 in each run, ms | 71.8, 48.8, 47.2 | 48.7, 61.6, 46.2 |
| Panels that failed in the warm-up of each run | 44,120; 27,013; 26,640 | 36,709; 41,337; 33,286 |
| Ad hoc query p99 in each run, ms | 1,345, 829, 899 | 1,163, 1,211, 1,178 |
| Upserts in each run, millions a second | 3.35, 5.35, 5.15 | 4.15, 4.57, 4.48 |
| First reads in each run, mean ratio to DuckDB | 1.18, 1.14, 1.17 | 1.13, 1.15, 1.15 |
| Gateway cores under dashboards | 3.11 to 3.37 | 3.50 to 3.60 |
| Gateway cores under upserts | 2.11 to 3.16 | 3.40 to 3.71 |

## Release 0.5.0

The fixes of lost data, wrong answers and leaks put checksums on spill files, a barrier into plans, and batches into the reads of changes. Three alternating runs on an otherwise idle
32-core virtual AMD EPYC compared 8af69c95 with ff1f7214, which has those but not the [admission of loads](segment-admission.md).

```sh
bin/sonmar bench dashboards --fill import --scale 0.1 --change-rate 1000000 --warm-up 110s --duration 40s --checks 2 --seed 91507
```

| Figure in each run | 8af69c95 | ff1f7214 |
| --- | --- | --- |
| Panel p50, ms | 15.1, 17.3, 12.5 | 10.6, 11.6, 12.4 |
| Panel p99, ms | 152.3, 159.4, 118.5 | 85.1, 83.4, 98.4 |
| Acknowledgement p99, ms | 54.4, 69.6, 45.9 | 44.4, 39.3, 42.4 |
| Panels that failed in the warm-up | 143,661; 122,684; 107,592 | 81,111; 99,036; 104,573 |
| CPU time of the whole run, s | 7,716; 7,122; 7,160 | 7,067; 7,244; 7,111 |

No panel failed in a measured interval, and each run's 18 checked answers were right. The first run waited 88 s for its host's processors, and the others 2 to 5 s.
The fixes show no cost here. I do not claim a gain: nothing was aimed at this path, and an earlier run of 8af69c95 with this seed had a p99 of 87 ms.
This workload does not spill and has no policy; [spill-files](spill-files.md) and [security-barriers](security-barriers.md) have those costs.

### The memory budget and the failover of single workers

Commit baf14816 has those, but not the later bounds on values, HTTP requests and `numeric` states. Its three standard runs had a p99 of 68 to 89 ms,
and 73,119 to 84,399 failures in the cold start. Before them, b78ac830 had [53 to 70 ms and 62,293 to 80,849](where-the-time-goes.md#one-machine-against-release-040), with other seeds and a warm-up that was 10 s longer.
Those two were not run in pairs, so a cost of about a quarter of the p99 is possible, and not shown. The workers' CPU time is the same, at 16.3 to 16.9 cores.

| Workload, seed | Version | p50 | p99 | p99.9 | Dashboard p99 | Slowest new shape | Acknowledgement p99 | Ad hoc queries | Panels failed in the cold start |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Standard, 93101 | baf14816 | 10.0 | 68 | 133 | 106 | 58 | 35 | 410 | 73,119 |
| | 0.4.0 | 37.4 | 1,140 | 17,662 | 15,229 | 900 | 122 | 101 | 150,999 |
| Standard, 93102 | baf14816 | 9.5 | 76 | 151 | 113 | 257 | 37 | 426 | 82,403 |
| | 0.4.0 | 12.8 | 104 | 239 | 168 | 692 | 41 | 334 | 108,446 |
| Standard, 93103 | baf14816 | 11.1 | 89 | 185 | 142 | 73 | 38 | 341 | 84,399 |
| | 0.4.0 | 37.4 | 468 | 0.2% failed | 1.7% failed | 1,110 | 113 | 128 | 133,084 |

Commit d57dc275 also has those bounds, the reservations of readers and the serial catch-up of views. [Its runs](../docs/performance.md#dashboards-on-one-machine) had a p99 of 67 to 85 ms, with 16.7 to 16.9 cores for the workers,
so they show no further cost. Those too had other seeds, and were paired only with release 0.4.0.

Commit 885a098e, shortly before release 0.4.0, had these figures against 0.3.0:

| Workload, seed | Version | p50 | p99 | p99.9 | Dashboard p99 | Slowest new shape | Acknowledgement p99 | Ad hoc queries | Panels failed in the cold start |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Standard, 8502 | 885a098e | 13.1 | 119 | 214 | 172 | 436 | 48 | 275 | 102,138 |
| | 0.3.0 | 16.5 | 98 | 178 | 156 | 206 | 210 | 319 | 113,480 |
| Standard, 8503 | 885a098e | 12.9 | 129 | 245 | 196 | 1,415 | 46 | 303 | 103,986 |
| | 0.3.0 | 19.4 | 163 | 301 | 255 | 642 | 188 | 295 | 121,663 |
