# Overlapping reads of the changes

## Problem

One read of a table's changes ran at a time. A refresh whose cut lay beyond it waited for its end, and then for the next read. In traces at 50,000 events/s on a busy
machine, that wait was two thirds of the time of refreshes over 15 ms. Without requests, changes were read every 2 s, so at peak a lone refresh could find 2M unread rows.

## Options

| Option | Verdict |
| --- | --- |
| Read whenever a shard's poll returns | A commit's shards arrive in one message for each log node, so each commit would take three reads that end at no cut. Not built; see below. |
| Start a read while the previous one runs, and append them in order | Chosen, for up to three. There is at most one read for each distinct cut. |
| Read between requests, as often as 8,000 rows arrive | Chosen, from every 25 ms to every 2 s. It does nothing while requests read that often. |

A read that follows a failed one cannot be appended. It is dropped, and its request starts again from the end of the chain.

## Reading on arrival

We had assumed that a request starts the read within 2 ms anyway. But queries came in batches every 8 ms, a keyed table's less often, and each paid for a whole read. That was also so if only other tables had changed, since all tables share the positions.

| Option | Verdict |
| --- | --- |
| Only decode the tails on arrival | Not built: that is a sixth of a keyed read. |
| A long poll of the commit leader for the next cut | Not built: a new call in the log's protocol, to save one cut round. |
| The first entry of a commit starts a cut round, and a read up to that cut | Chosen. Sets still end at cuts, and there is one for each commit. The cut now [arrives with the entry](write-path-cost.md#polls-at-one-node-with-the-cut). |

Each request pays for one such read, and they start at least 4 ms apart. So a rarely queried table costs no more than before, and 20,000 commits a second make 250 sets.
A refresh waits only up to its table's last entry before its cut, which the polled entries show. If the poll has not reached the cut, it waits for all of it.

[Both together](refresh-latency.md#each-change) took the mean wait from 2.2 to 0.7 ms on the append-only table, and from 6.2 to 1.6 ms on the keyed one, with 13% more reads and no more CPU time. They were not measured apart.

## Waiting for arrival first

At 3M changes/s on separate hosts, a delta waited 6 to 9 ms for its changes, and scanned for 0.8 ms. A read ends at the latest cut that anyone has requested, and it waited there for the log's poll.
The follower's cut is one round trip old, and a request's about three. So we infer that most requests had their entries, and waited behind a read that lacked its own.

| Option | Verdict |
| --- | --- |
| End each read at the positions that have arrived, without a cut round | Not built. It would also save up to 250 rounds a second for each worker and table. But the other workers' shards would lag in the chain's end, which loads use as their cut. |
| Each caller waits for its own entries, for up to 30 ms, before it starts or extends a read | Chosen. Sets still end at cuts, and no read waits for a healthy poll. A request whose newest entries are another table's now needs no read. |

Loopback has no such lag. In single runs there, on 8 saturated cores, the mean wait was 1.5 ms without this and 2.0 ms with it, beside [another change](prepared-deltas.md#each-change). **Its gain was not measured alone.**

## Not measured

Tests show the overlap and the recovery. The gain of the overlap in latency was not measured, because the machine was never quiet. More and smaller reads repeat a keyed table's fixed cost
for each file; that was not measured either.
