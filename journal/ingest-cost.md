# The CPU cost of ingest

## Problem

Ingest shares its machine with dashboards, so its cores count as much as its peak rate. All figures here are from an AMD EPYC
whose 20 available cores had a load average of 60 to 240. That inflates CPU time through cold caches and slow JIT compilation,
so only pairs from the same minutes are comparable. Each is one run of `bench ingest` at a fixed rate.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Arrow columns are converted at once, and text stays a dictionary from the reader to the tail | Gateway µs a row, at 500,000 and 300,000 rows/s | 2.1, 3.4 | 1.1, 1.4 |
| `INSERT` keeps its cast kernels, and merges single rows while they are in the cache | Gateway µs a row, JDBC batches of 1,000 | 58 | 31 |
| The same | Gateway µs a row, 1,000 literal rows | 59 | 31 |
| Bursts of messages cross threads at once (`HandoffBatch`) | Log nodes' write calls, and context switches, a request | 121, 160 | 95, 133 |
| The same | Log cores at 40 requests/s | 0.83 | 0.78 |

JSON field names are now predicted from the previous row, and short doubles are parsed without a regular expression. Those
lookups and that parser were each about 8% of their profile; their gain was below the noise of a whole run.

## The wrong guess: rows are not the main cost

At 240 requests a second, as the dashboards' producers send, and only 120,000 rows/s, the log nodes used 2.1 cores and the
gateway 0.8. A request is 17 entries and about 54 calls. Over 40% of a log node's profile was socket writes, wakeups, `epoll`
and `fdatasync`.

| Option | Verdict |
| --- | --- |
| One call with a node's entries | Not built. It ties the replies of unrelated shards together, including one that waits for a reserved key. |
| A short linger timer in the transport | Not built. The selector's timeout has a resolution of 1 ms, at each of four hops. |
| Defer a burst's handoffs to its end | Chosen: no timer and no change of the protocol. It was expected to halve the cost, and saves a fifth of the calls. |

## Small requests again, on idle machines

A virtual machine with 8 cores, at 240 requests of 500 rows a second, one run each. The log nodes' profile has no large item: the
network threads 39%, the event loop 24%, the disk 19%, and waking and parking threads most of the rest.

| Variant | Log cores | Acknowledgement p50, p99 |
| --- | --- | --- |
| As it is | 1.86 | 6.6, 27 ms |
| The gateway sends overlapping appends every 5 ms (commit be0a908, since removed) | 1.65 | 13, 47 ms |
| The same every 10 ms | 1.43 | The six producers fall behind |
| `rpc.io-threads=1` | 2.07 | 9.8, 40 ms |

We expected the interval to save a third. The cost is mostly a fixed one, though: 100 requests of 10,000 rows a second take 1.6 cores. A
fifth of that fills new log files with zeros.

## Not tried

Parsing one text request on several cores; sending a request's registration together with its parts; a faster parser for
literal `VALUES`, whose syntax trees make garbage collection 30% of that path.
