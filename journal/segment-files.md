# Segment files

They were built and then removed. [A later profile](cold-start.md) replaces the one below.

## Problem

At 1M events/s, each cold start failed over 120,000 panels, for 65 to 95 s. Every panel needs its whole window, and a client's connections are soon all taken by
panels that wait. So the order of the loads hardly matters: panels fail unless the loads and all first executions together take less than their timeout.

One profile of two workers, at 200,000 changes/s and 1,200 queries/s with a window of 108M rows, at a load average of 90 to 145:

| Seconds after the first panel | Compilers, core-seconds | Java code, core-seconds | Most of that code |
| --- | --- | --- | --- |
| 0 to 15 | 55 | 40 | Analysts' scans in kernels that were not yet compiled, the first downloads, key indexes |
| 15 to 45 | 30 | 93 | Writing segments: 39, or about 180 ns a row. Downloads took 4. |
| 45 to 75 | 40 | 252 | Views' scans: 142 or more. They had not ended. |

First executions cost most, then compilation, then sorting and packing. Downloads cost little CPU. The low-priority threads got 1.2 to 2.2 cores of that busy machine while
they loaded, so this run does not show what limits a load on an idle one.

Compilation also slows the code that awaits it. Profiled code updates counters that all threads share. In one process, two loops of a few lines waited 12 s for the optimizing
compiler, and took 116 of the 488 core-seconds of the first 30 s.

## What changed

| Change | Effect |
| --- | --- |
| [Shared indexes](shared-column-indexes.md) | First executions take 10 to 20% less CPU. |
| All cores for loads and first executions once 24 long jobs wait, not 10 of 16 | Not measured |
| Segment files | A killed worker mapped 1.5M rows and read the 21,000 that they lacked in 205 ms. Not measured at full size. |

These do not bring a first cold start within 30 s. First executions select about 25 billion rows at 1M events/s, at 10 to 17 ns each. They need summaries.

## Options for the files

| Option | Verdict |
| --- | --- |
| Write each partition once | Late rows reach every partition, so a restart would read the log of the whole window. |
| Serve from the mapped files from the start | It would save the second copy, in the page cache. But scans and tiering could then evict rows that a refresh reads. |
| A background copy of the segments, and a manifest every 10 s | Built. A large segment is written once, and the small ones in each round. Nothing is synced, since a checksum finds what a crash has lost. |
| Restore only if the tails reach the saved positions | Tiering passes them during most restarts. An append-only table's changes are therefore read from the log itself. |
| Keyed tables | Not saved. A past change's previous version is in a past snapshot. |

## Why they were removed

The files were added in 150d0ab6 without a measurement of the log. At 1M events/s they took about 7 GB for each worker, and the acknowledgements' p99 rose from 188 to 271 ms to 568 to 7,021 ms.
The kernel wrote their dirty pages in bursts, and the log's fsyncs waited behind those. Syncing and pacing them (81a9eb8c) removes the bursts, but still adds about 15 MB/s for each worker to the log's disk.

They gain only when every group restarts at once, and then only the load of the window. In one run on 8 Xeon cores, with 108M rows and 1,200 queries/s, mapping took 5.3 s from the page cache,
but the first 20 s after either restart went to compilation and the tails. A fifth of the panels were answered in time 50 s after a restart with the files, and almost none after 60 s without.
That gain did not justify a permanent cost to the writes, 900 lines, and one more place from which an erasure must remove rows. Making the load cheaper serves every kind of start.

## Not done

- Compiling the kernels in the foreground, which puts them first in the compiler's queue, took 77 core-seconds against 85 in one pair of runs. That is within the noise,
  and a refresh could then wait for a recompilation.
- Each worker of a group still downloads the rows of all shards. With the default of two workers, a group has one.
- First executions still make a pass each. They share the indexes, but not the decoding of the selected rows.
