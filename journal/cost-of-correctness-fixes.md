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
