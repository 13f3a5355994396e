# Admission control for writes

## Problem

Every HTTP request started at once on its own virtual thread. With 120 JSON requests of 10,000 rows a second, open loop and about
twice the capacity, a gateway with a heap of 0.9 GiB lost its ZooKeeper session and then exited with `OutOfMemoryError` within
40 s. `ingest.memory` did not help: a reader's unfinished batch, about 1 MiB, was counted only once it was complete. The log client's
own limit, `log.max-pending-bytes`, acts in the middle of a request, after all of its CPU is spent, and makes its outcome unknown.

## Options

| Option | Verdict |
| --- | --- |
| A fixed number of concurrent requests | Not built. A slow upload or an open transaction would hold a permit without using anything. |
| A permit that expires after 100 ms | Not built. Four permits and uploads of 50 ms would allow 80 requests a second. |
| A blocking permit that is released around each read | Not built. The HTTP server reads 8 KiB at a time, so each read would switch threads. |
| A count of computing loads that only delays new ones | Chosen. A load that returns from a read continues above the limit, and queues again after 8 MiB. |
| Refuse when the oldest waiter is too old | Not built. It alternates between admitting all and none, and the queue empties in each cycle. |
| Refuse when the queue exceeds the starts of the last 500 ms, and 64 | Chosen. The minimum keeps a failover from refusing a few closed-loop clients. |
| Status 429 | Not chosen. The API promises that a 4xx request would fail again, so existing clients would not retry it. |
| Slow writes when dashboards are slow | Not built. A cold start or a lost worker would then stall ingest. |

A second queue holds every write, from SQL and Kafka too, until it fits in 16 MiB of unacknowledged appends. While a write waits
there, no load starts, so a slow log also ends in a refusal before any work. A conditional write waits for its turn but holds no
share, since its retries wait for workers. Writes that wait for memory count as queued; otherwise a full pool, in which only
one request proceeds, would collect requests without a bound.

## Results

One run on 8 cores of a busy AMD EPYC, whose load average was 150 on 32 cores, with that JSON load and 20 small queries a second.

| Phase | Acknowledged a second | Acknowledgement p50, p99 | Refusal p50, p99 | Query p99 |
| --- | --- | --- | --- | --- |
| 16 closed-loop clients | 35 | 0.37, 1.3 s | | 0.48 s |
| 120 requests a second for 20 s | 64 | 1.1, 2.2 s | 64, 353 ms | 0.63 s |
| The next 10 s, at 10 a second | 10 | 52, 161 ms | | 93 ms |

Other processes changed the capacity between the phases, so the first two rates are not comparable.

One run of `bench overload --scenario ingest --scale 0.005 --query-rate 40 --warm-up 60s --duration 20s --heap 7GiB` on those cores
acknowledged 96% of a capacity of 697,000 rows/s, with no wrong answer. The panels' p99 was 0.50 s before, 2.4 s during and 0.27 s after the overload.

That run showed a flaw of one FIFO queue: the excess went to its own table, but the other tables' producers were refused 36 times, and
their median acknowledgement rose from 54 ms to 2.6 s. Tables now take turns, and one with a minority of the waiting loads has twice the limit.
In two more runs those producers were never refused, and no answer was wrong:

| Capacity, rows/s | Acknowledged | Refusal p99 | Other tables' acknowledgement p50 | Panels' p99 before, during, after |
| --- | --- | --- | --- | --- |
| 1,068,000 | 65% | 0.72 s | 0.66 s | 0.36, 0.74, 0.21 s |
| 1,883,000 | 70% | 2.1 s | 0.51 s | 0.13, 1.1, 0.16 s |

Both miss the target of 80%. They were not profiled, and the machine's other load varied, so the effect of the turns on throughput is not known.
The likely cause is the refused bodies, which the load generator sends and the gateway discards on the same cores.

## Not solved

- A refused body is still read and discarded, because closing the socket would lose the reply. By the share of reads in its profile, that costs the gateway
  about a sixth of an accepted Arrow request, outside of `ingest.cores`. Not tried: replying first, and discarding a few bodies at a time.
- Nothing slows producers when the workers or tiering, and not the gateway or the log, are the bottleneck. The log's disks then fill up
  to their reserve, and writes fail with `53100`.
