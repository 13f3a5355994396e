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
