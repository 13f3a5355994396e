# Bytes and messages of the write path

## Problem

At 1M changes/s the three log nodes used 1.8 cores, or 7 ms for each of 240 commits a second, against a budget of 0.2 cores. At 3M, each of six log hosts sent 55 MB/s,
and its 1.6 busy cores were half outside the process, in the network's tunnel. So one machine pays for messages, and real hosts pay for bytes too.

| A log node's samples | One machine | Real hosts, with TLS |
| --- | --- | --- |
| Writing to sockets | 15% | 20% |
| Writing and syncing files | 12% | 19% |
| The event loop's tasks, of which no method has 1% | 20% | 20% |

Unless marked as idle, the figures below are from 9 cores of a Xeon with a load average of 90 to 180. Versions ran at the same time there, so only a pair is comparable.

## Roofline

- **Bytes.** An event's random values take 11 bytes at fixed widths, and its ID, time and bucket 4 to 5. An entry took 21 to 24 bytes a row, and is sent five times.
- **Calls.** On three nodes, a commit to all shards needs 3 messages to stage, 6 to replicate, and 5 to commit and index it, each with a reply. One more for each worker delivers it.
  But a worker polled all three nodes, and then asked all three for a cut, to know where its read of the changes could end. That is 12 messages for two workers instead of 2.

## The compact batch format

The benchmark's 1% of late events widened the time column of nearly every entry from 15 to 38 bits. A column's fixed header had 22 bytes and a dictionary's 25 more, and
all buckets of a shard share their low bits. [Version 2](../docs/storage-format.md#row-changes-version-2) removes those three. These are the benchmark's rows, with the entry's header,
and the best of 120 passes on one thread:

| Entry | Rows | Bytes a row: before, after | Encoding, ns a row | Decoding |
| --- | --- | --- | --- | --- |
| Events at 1M changes/s | 350 | 21.0, **16.8** | 37, 46 | 17, 20 |
| Orders | 78 | 25.0, **21.2** | 134, 143 | 42, 44 |
| Events at 3M, from 32 producers | 132 | 24.1, **18.8** | 57, 84 | 31, 32 |
| Orders, from 16 | 29 | 35.6, **26.7** | 148, 222 | 52, 59 |

So it costs the gateway 10 to 30 ns an event, and saves 20 to 22% of the bytes in each replica, message and backup. Data without outliers gains only the headers and the buckets' bits.

| Option | Verdict |
| --- | --- |
| Differences between rows, for IDs and times | Not built. It would save about 1.2 bytes a row, but tiering reads selected rows of large entries. |
| A dictionary for several entries | Not built. It would save 0.8 to 2 bytes a row, but entries are trimmed, offloaded and erased one by one. |

## Polls at one node, with the cut

A worker now polls each shard at the replica that its rank among the workers selects, in the order of zones and names. That is one node of three, or the two of one zone among six.
Each reply names that node's last commit record, which is a cut. It is not fresh, which a read ahead of the requests does not need; queries still take theirs from a round.

- The leader of the worker's first shard would be as good a choice for messages, but could give one log host most of the workers.
- A node that leads no shard is not asked, since slow and delayed nodes lose their leaderships first. A follower that lacks the entry refuses, and the leader is asked at once.
- A follower caches entries only once it has been read. Otherwise they would displace those of its own leaders.

These are three periods of 20 s of `bench dashboards --change-rate 20000 --query-rate 300 --analysts 0`, which has the usual 240 commits a second. The new version also has the compact format.

| Measure | Before | After |
| --- | --- | --- |
| Workers' write calls a second | 4,358, 4,188, 4,167 | 2,474, 2,534, 2,492 |
| Log nodes' write calls a second | 11,470, 10,553, 10,732 | 9,642, 9,219, 9,218 |
| Workers' cores, without the compiler | 1.11, 1.14, 1.10 | 1.01, 1.05, 1.03 |
| Log nodes' cores, without the compiler | 0.78, 0.77, 0.80 | 0.74, 0.75, 0.83 |
| A refresh's p50 in each 5 s, ms | 8.3 to 14.8 | 7.9 to 13.9 |

We expected the log to save a third, and **its gain in CPU time is within the noise**. Two earlier pairs, run one after the other, had the same log cores too, and a p50 of 11 against 8 ms, and of 4 against 7.
Twelve workers on separate hosts save more messages, but that was not measured by itself.

## Ingest with both changes

These are pairs of closed-loop `bench ingest`, without queries and so without polls.

| Load | Before | After | Log, ns a row: before, after |
| --- | --- | --- | --- |
| 10,000 rows a request, M rows/s | 1.31, 1.23 | 1.42, 1.25 | 822, 723; 1,030, 955 |
| 10 rows a request, 64 clients, requests/s | 1,991 | 1,923 | 65,900, 66,100 |

## What failed

**One record every 8 ms for concurrent commits to many shards** ("Space the records of concurrent bulk commits", since removed). Lone, small and conditional writes did not wait. We expected it to
halve the messages after staging. These are three alternating runs of `bench ingest` on 8 idle EPYC cores, with all other changes on this page, including the next one:

| Load | Before all changes | With the spacing | Without it |
| --- | --- | --- | --- |
| 64 clients with 10 rows a request, requests/s | 5,602, 5,557, 5,291; again 5,176, 5,177, 3,959 | 3,944, 3,583, 3,537 | 5,544, 4,637, 4,426 |
| 16 clients with 10,000 rows, M rows/s | 1.84, 3.03, 3.10 | 3.05, 2.92, 2.79 | Not run |

The gateway's groups of small requests reach all shards, so they counted as bulk commits, and their clients wait for each reply. At about 210 requests a second, one pair had 2,650 ns of log time an event
against 2,797, which is within the noise. Its effect on dashboards was not measured.

**One replication call for all shards of a node,** 6 calls a commit instead of 32. The 32 already shared six socket writes, and the later calls of a burst run in warm caches. At 240 commits a second the log
had 1,488 samples outside the compiler against 1,435. In a closed loop of 10,000 rows a request, the builds with it took 10 to 20% more log time a row than the original, and those without it 7 to 12% less.
We did not find why. It was dropped.

## What stands in the way

- By count, a commit wakes each log node about ten times and syncs it three or four times, whatever its size. Only fewer requests change that, and [delaying them](ingest-cost.md#small-requests-again-on-idle-machines) costs more latency than it saves CPU time.
- On six nodes, each leader's shards have different followers, so staging uses about 20 pairs of nodes where 12 would do. Choosing followers by leader would move more data when a node joins. It was not tried.
- The compiler is 28% of a log node's time a minute after its start, and 4% after five. Short runs therefore cannot show a gain of 10%.
- The gateway's 0.5 µs a row is flat: reading the body 26%, converting columns 21%, the digest 11%, splitting by shard 10% and encoding 13%.
