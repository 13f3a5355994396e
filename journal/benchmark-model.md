# Checking answers while ingest runs

## Problem

A benchmark run with one wrong answer does not count, but the right answer changes a million times a second, and a full run
has about 2 billion rows. The checker must not hold them, share code with the engine, or take CPU during the measurement.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Pause ingest, then compare | Never checks an answer that raced with appends and commits, which is where a union read fails. |
| Accept anything between the acknowledged and the sent rows | A row counted twice hides inside the range, and keyed sums and top-N have no such bounds. |
| Rerun at the cut with `sonmar.cache = off` | Checks the cache, but both runs share the union read. |
| Load a second database | Doubles disk and CPU, and still needs to know which rows a cut has. |
| Rows as a pure function of (seed, index), in a known order per bucket | Chosen. |

## The cost of the choice

Concurrent appends commit in any order, so a known order needs one request in flight per bucket. Producers therefore own
bucket ranges. A producer per shard was rejected: each request would reach one shard only, which real clients cannot arrange,
and the gateway's fan-out would go unmeasured. A slow acknowledgement makes the next request larger; latency is recorded
for each 25 ms tick from its own due time, so the delay is not omitted.

Checking 165 answers over 9.4M imported and 6.5M live rows took 4.0 s on a shared 32-core machine (scale 0.01).

## Other decisions

- The window is filled through the log, not by import. Import is faster, but its rows have no log range, so a cache keyed by
  log range would start in a state that a running system is never in.
- The hour boundary comes from shifting the holiday panels' clock to a fixed local hour. Two hours of each holiday are then
  read, so both have 5M rows: about 910M imported events where one hour would need 500M.
- History is not reused between runs. A keyed table takes imports only before its first logged write, and a run leaves its
  live rows in both tables, so reuse needs a copy of a stopped cluster.

## Set-up cost, and checking the varied workload

Measured on 24 cores of a heavily shared virtual EPYC, at a tenth of the full size or less, so the figures are CPU time and bytes.

| Step | Cost |
| --- | --- |
| Staging and importing history | 2.5 µs and 12 bytes a row. ParallelGC with huge pages changed nothing (334 core-seconds for 132M rows with either). |
| Filling the window through the log | At most 2.6M rows/s, and 60 to 83 bytes a row on three replicas until the log is trimmed |
| Generating and sending changes, to a server that discards them | 0.84 cores at 1.5M rows/s, so it was left alone |
| The model, for 90 answers on 130M rows | 78 to 99 core-seconds, of which 23% were hash collisions of bit-packed group keys, since replaced by a prime radix |

At 1M changes/s, the fill through the log extrapolates to six minutes and 38 GB of log, hence `--fill import`. It is not the default, because
imported files lack the late rows, deletion vectors and division by shard of tiered ones.

The model cannot evaluate a grammar's SQL, so the varied workload compares with scans. Scanning during the run would take the cores that are
being measured. Saving cuts during the run, or a longer `cut.retention`, makes tiering offload the log. An open transaction's pin does not help,
since a token expires by its timestamp. So the cuts are saved after the load, and only the last 90 s of a run are sampled.
