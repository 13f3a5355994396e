# Grouping by millions of keys

## Problem

The top customers of `bench scan` ran at 0.49 to 0.74 times DuckDB's rate. Its 36M rows become 18M partial states and 3.3M groups. The key index
was 30% of the profile and appending keys 11%. A slot took 16 bytes, so a thread's table filled the level 2 cache and a partition's took 16 MB.
Every second key is new, which both steps mispredicted.

## Options

A throwaway driver ran the partial step, the shuffle and the merge on one thread, over 20M Zipf rows of 2.9M groups. The figures are that thread's CPU
nanoseconds a row in four passes of one JVM, on a busy 32-vCPU AMD EPYC at a load average near 150. Each row includes the kept changes above it.

| Change | Partial step and shuffle | Merge | Kept |
| --- | --- | --- | --- |
| Before (two JVMs) | 40 to 53 | 17 to 27 | |
| 4-byte slots with keys by ID, insertion without a branch, and partitioning one column at a time | 25 to 31 | 12 to 21 | Yes |
| A partition's table is sized by the last finished one | 25 to 34 | 15 to 20 | Yes: no gain in time shows, but the table is smaller |
| A thread combines 123,000 groups and not 25,000 | 23 to 29 | 8 to 13 | No |
| Flushed states are partitioned without concatenation (timed with 512 KiB groups) | 23 to 25 | 13 to 16 | Yes |
| The last two together | 27 to 41 | 10 to 16 | No |

The larger table sends a fifth fewer states, but was not clearly faster and takes five times the memory for each thread. In one run of
`bench scan` on the archive with both caches off, the query went from 0.73 to 1.18 times DuckDB's rate, together with [the new decoder](first-read.md).

## Roofline

Two cache misses a row, with 10 in flight, are 20 ns, and we take about 38. The profile is now flat, and 160 bytes a row are allocated: each state is
copied out of its table, into its partition, into a packed block and out again. Skipping the packing for a worker's own partitions is untried.
