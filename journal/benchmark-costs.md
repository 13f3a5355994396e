# Reusing a benchmark's history, and attributing CPU time

## The history

Loading took 2 to 4 minutes of each run at 1M events/s.

| Option | Result |
| --- | --- |
| Keep the generated Parquet files | The import remains. Not built. |
| Import files in place | It needs a product feature that only the benchmark would use. Not built. |
| Chosen: save the stopped nodes' data directories, with hard links for the objects | A reuse costs one restart. Shard records hold addresses, so it needs the same ports and nodes. |

The last ten minutes end at the start of a run, so they cannot be saved. The gain at full scale was not measured.

## CPU time for an event and for a query

A role serves both at once, so dividing its CPU time by either count overstates both. Thread names do not separate them, because virtual threads share carriers.
The report therefore subtracts an interval of ingest alone. After the measured interval, that would also cover the upkeep of views, but the varied workload's sampled cuts would expire
meanwhile. So it precedes the warm-up, and views count towards queries.

The method needs compiled code and a high rate. In one run at 2,000 changes/s on a busy machine, the log nodes had 529 µs for an event and -20 ms for a query, probably
because they were still compiling in the first interval. It has not run at full scale.

## Disk waits

The kernel's delay accounting is exact for each thread, but is off by default and needs root to enable. The report samples the threads' states instead, and adds the
machine's pressure stall time, which is exact but has no roles.
