# Starting a log node

## Problem

A log node read, checked and indexed its whole write-ahead log before it served: 13 to 24 s for 2.8 GB on separate hosts, so writes stalled
for 31 to 39 s after a power loss. The log is largest after an outage of the object store, when a slow start is least affordable.

The replay gave four things: the positions that the node has, their locations, the state for deduplication and barriers, and the knowledge of
which entries are corrupt. A seal and a new leader need only the first and the third.

## Options

| Option | Assessment |
| --- | --- |
| Scan on several threads | Not built. It stays linear, and a cold disk bounds it. |
| An index of every entry beside each segment | Not built. It reads a twentieth of the bytes, but the CPU time stays linear in the entries. |
| A periodic snapshot of the node's memory | Not built. It writes the same state again and again, and must agree with the reuse of files. |
| A summary for each segment, with ranges of positions; the locations come from a later scan | Chosen. That scan is needed anyway, to keep the check for corruption. |

A summary is a function of its segment alone, and is collected from the entries as they become durable. It carries the segment's salt and a
checksum, so its write needs no ordering, no append waits for it, and any doubt means a scan. A nearly full disk gets none. Taking the state from
the node's live `WriteHistory` would save a second copy of one segment's keys, but the summary would then depend on entries that a crash can lose.

Idempotency keys are most of a summary's bytes (82 MB for the 2.9 GB below). They lie apart from the rest, and a start reads only those from the
newest key run on, at most about 64,000 for each shard.

## Serving before verification

An unverified node may claim an entry that is corrupt. That is the state of any running node with undetected corruption, which the protocol
already tolerates: a seal needs two holders and one disk may be damaged, and a fetch of the entry lowers the claim. Two rules are new:

- A node reports no shard as complete, and is not ready, until it has verified every segment. Otherwise the operator could replace the next disk, or a
  former replica drop its copy, too early.
- A repaired entry is listed by two summaries. The index therefore keeps a set of segments for each range. With one segment for each range, verifying the corrupt
  copy first would make a healthy node report a short log, and with a second disk lost a seal could drop an acknowledged entry.

## Figures

Opening one node's log in a new JVM, three alternating runs, with the files in the page cache. The machine was busy (8 shared cores, load average
above 150 on 32), so the wall times show mostly that.

| Log | Version | Bytes read | CPU time of the thread | Wall time |
| --- | --- | --- | --- | --- |
| 0.38 GB, from `bench failover` | Full replay | 375 MB | 0.78, 0.96, 0.97 s | 5.7, 3.1, 5.3 s |
| | Summaries | 27 MB | 0.70, 0.76, 0.75 s | 3.4, 8.3, 4.8 s |
| 2.9 GB, generated: 1.9M entries with keys, and their key runs | Full replay | 2,896 MB | 3.11, 2.80, 2.74 s | 21.0, 11.7, 9.9 s |
| | Summaries | 49 MB | 0.94, 0.84, 0.78 s | 13.7, 4.1, 5.7 s |

Verification of the larger log ended after 13 to 40 s. What still grows with the log is four small reads for each 32 MiB segment, and the time until `/health` returns 200.

## Tests

`LogRestartTest` scripts the cases, and `LogSimulationTest` has a new fault that restarts a node on a corrupt, slow disk; seeds 0 to 1,999 pass.
The first version of `becomesReadyOnlyAfterItHasRepairedCorruptEntries` passed with the first rule removed: it corrupted every segment, so the node
knew of a gap from its first scan on. It now corrupts only a late entry.

Summary writes changed the schedule of every seed, so seed 531 no longer stood for its bug. `keepsPositionsWhenATrimOvertakesAFollower` is now
scripted, and fails when that bug is put back.
