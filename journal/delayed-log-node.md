# A log node that answers late

## Problem

A log node that ran for 20 ms of every 700 ms answered each heartbeat within the failure timeout, so it kept its shards. Every write has a part
on it, and every refresh reads from it: the panels' median went from 7 to 398 ms.

## Options

| Option | Verdict |
| --- | --- |
| A shorter failure timeout | It removes the node from all epochs, and adds it again in each of its 20 ms. A quota of 4 ms in 80 would still pass. |
| Hedge reads and cut rounds in the client | Not built. Writes and the commit leader's confirmation cannot be hedged, so leadership has to move anyway. Reads follow the leader. |
| The slow leader gives up its shards, as for a slow disk | Not built. Its claim stops writes until its own seal ends, which takes several of its pauses. |
| Treat the node as down | Not built. The shards would have two copies, and it would have to copy the whole epoch when another node fails. |
| **A follower seals, and the slow node stays a follower** | Chosen. A false alarm costs one seal. |

## Detection

Each node keeps the round-trip times of the last 21 heartbeats to each peer. It reports a peer whose median is over 20 ms and over four times the lowest
median, until `log.rebalance-delay` after that last held. A node is delayed if a majority of the live nodes report it.

- The window spans two failure timeouts, so a single pause below the timeout moves nothing.
- A slow observer, an overloaded host and a slow network delay all peers alike, and so none.
- With one node down there is no majority, and the slow node is used like any other.
- Heartbeats overtake the loop's queue. Otherwise a saturated commit leader would pass its shard to the next node every few seconds.

A seal used to wait for the first reply of every live participant. It no longer waits for a delayed replica, and names it as a follower unasked.

A node whose pauses are below 20 ms is not detected until its sockets back up.

## Results

One run on real processes, on a virtual AMD EPYC with 32 cores and a load average of 20 to 29. Three closed-loop clients each sent up to 40 requests a second: an
`INSERT` of 40 keys, an aggregate of that table, and an `UPDATE` of one row. Each fault hit the commit shard's leader, and no request failed. Times are in ms.

| Fault | Query: median, maximum | `INSERT`: median, maximum |
| --- | --- | --- |
| None | 6, 14 | 7, 20 |
| Runs 20 ms of 700: first 4 s | 5, 679 | 7, 686 |
| The next 9 s | 4, 11 | 6, 21 |
| Runs 4 ms of 80: first 4 s | 8, 87 | 12, 242 |
| The next 9 s | 6, 21 | 8, 27 |
| It recovers, and leads again | 5, 57 | 7, 64 |
| SIGKILL | 6, 613 | 7, 621 |
| Its restart | 6, 114 | 10, 159 |
| SIGSTOP for 5 s | 6, 1,171 | 9, 1,170 |
| SIGCONT | 6, 36 | 9, 49 |

In the same run a second gateway, with four sessions that updated the same row, was paused ten times for 1.2 s. The first gateway's slowest `UPDATE` took 61 ms.
None of this has run at 1M events a second.
