# The baseline

The tag `baseline` is commit `bc31b9990374`, the first that ran the main job with the promises tested. It has no aggregate
cache: every panel scans its window.

Three runs each on an otherwise idle virtual AMD EPYC with 32 cores and 125 GiB. Every sampled answer was right.

| Command | Figure |
| --- | --- |
| `bin/sonmar bench dashboards --scale 0.02 --query-rate 16 --analysts 0 --warm-up 12s --duration 20s` | p50 176, 120 and 125 ms; p99 3,191, 312 and 301 ms |
| `taskset -c 0-7 bin/sonmar bench ingest --warm-up 10s --duration 10s` | 1.02M, 1.75M and 1.65M rows/s |
| The same with `--mode upsert` | 1.38M, 2.54M and 2.29M rows/s |

The first dashboards run waited 32 core-seconds for its host, and the others under 5. The load is light because the baseline
cannot hold much more: on 12 cores of a busy machine, 40 queries/s at scale 0.01 had a median of 15 s, and 36 of 1,200 timed out.
