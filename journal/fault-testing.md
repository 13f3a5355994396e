# Fault testing on real processes

## Problem

The log's simulation and the in-process tests each cover one mechanism with its neighbours faked. Nothing checked what
clients see while whole processes fail together, including the embedded ZooKeeper. `bin/sonmar bench chaos` does, from the
public interface only. [docs/guarantees.md](../docs/guarantees.md) has the promises and the current figures.

## Design

**Exact answers from offsets.** Bounding a count between "acknowledged" and "attempted" hides a lost row behind any write of
unknown outcome. So each read also fetches `sonmar.cut_offsets` at its token, and the last step reads every event with its
`_bucket` and `_offset`. Each earlier result then has exactly one right value. Separate checkers tie the offsets to real
time, so a cluster that is consistently stale or forgetful does not pass.

**No search for a linearization.** Each order version names its write and has an offset, so a key can be checked with
pairwise rules. A delete of unknown outcome may explain one disappearance of its key, at any later time.

**Counters are bounded from the previous read too.** Bounds from the start widen with every unknown increment. Half of
the counters get only retried increments, which keeps their upper bound tight.

**Overlapping faults.** A round has up to four, on different roles. Recovery dominates a round's time, so this multiplies
the faults per minute, and the worst fault below needed a pause, an old disk and a second pause in sequence.

## Faults found

### 1. A ZooKeeper follower silently lost committed transactions

*Seen* with seed 11, after 12 faults: a restarted gateway exited with `NoNode` while it registered. The first guess was a
slow retry loop. Loading the three data directories showed 276, 239 and 239 znodes at the same zxid.

*Cause.* A paused leader woke up with an uncommitted transaction, and caught up by snapshot. That leaves a gap in its log file,
here from `0x20000042d` to `0x300000bb8`. It became leader again, and a server that returned with an old disk asked it for the
difference. ZooKeeper 3.9.6 read that from the log file, across the gap, and only logged a digest mismatch. The follower,
without some 3,000 transactions, won the next election and sent its state to a second server. Catalog versions and shard epochs
were exposed to the same loss. The restart guard cannot see this, since the follower's zxid is the newest.

*Fix.* `zookeeper.snapshotSizeFactor=-1`: a leader sends either the recent transactions that it holds in memory, or a snapshot.
The database was about 130 KB, so a snapshot is cheap. `serverThatLagsFarCatchesUpBySnapshot` fails without the setting. It
checks the kind of synchronization; the gap itself needs a paused process. Not done: stopping a server on a digest mismatch.

### 2. A metadata node with corrupt files never came back

*Seen* with seed 2, after 17 faults: the node exited at each start with `CRC check failed`.

*Cause.* Nothing verified ZooKeeper's files. Working through the formats gave three more cases that no run had hit yet: a bad
frame end reads as the end of a log file, so the rest of that file is skipped; a corrupt snapshot falls back to an older one,
possibly across a gap; and the epoch files have no checksum, so one changed digit can keep a server from following any leader.

*Fix.* `PeerDisk` verifies the files first. It truncates the last log at its first invalid frame, which makes an old disk. Any
other damage makes the server `DAMAGED`: it does not vote, and discards its database only after the other two have committed
a write. Discarding at once would be simpler, but three damaged servers would then look new and initialize an empty cluster.
`corruptServerRecoversTheWholeHistory` has six cases.

### 3. Abandoned statements kept an overloaded gateway from recovering

*Seen* with seeds 1 and 3, before any fault. Three clusters at 80 operations a second shared 10 cores with other work, which
was more than they could serve. Event writes recovered as the JIT warmed up, from a median of 25 s to 1 s, but only 19 of
751 counter updates succeeded, and none in the last 110 s. The runs failed on the gateway's `/health`.

*Cause.* Updates of one key queue on a gateway. Clients gave up after 30 s and retried, but their statements stayed in the
queue, so each one ran only after its client had left.

*Fix.* The gateway checks the connection of a statement that has run for a second or two, and cancels it if the client has
gone (`statementOfDisconnectedClientIsCanceled`). HTTP requests have no such check, and there is no admission control.

The overload itself came from the test's setup, and no fix makes those three runs fit into 10 cores. Seeds 1 and 3 passed
afterwards at the same rate with more CPU per cluster and C1 only, so the fix's own gain under that overload is not measured.

### 4. A restarting object store answered 404

*Seen* with seed 3, in a run that passed: several hundred queries failed with `58P01` (missing object) instead of waiting.

*Cause and fix.* A node's HTTP server listened before its role had a handler. It now answers 503 until then
(`unknownPathIsUnavailableUntilTheRoleHasStarted`).

## Running many faults

A round's time is mostly JVM start-up and compilation: compiler threads took a third of a cold cluster's CPU. Long
campaigns therefore set `JAVA_TOOL_OPTIONS` to `-XX:TieredStopAtLevel=1` and a class-data archive. On 10 cores, two clusters
at 30 operations a second reach about 15 faults a minute each; at 80 a second, about 8.

## Campaigns on 8 cores

With C2, seeds 109 and 120 to 128 had 503 faults in 342,575 operations and no safety violation, but four failed the progress check. With C1 alone, at commit 99df4d6,
seeds 921 to 940 had 1,024 faults and no violation of either kind. That eases the environment, and leaves out races that only C2 exposes.

## Campaigns before release 0.3.0

The first run is of commit 38dfce0e, and the others of cdba4a43 or earlier. None showed a lost write or a wrong answer, but their single statements on narrow rows missed the losses that the
[changelog](../CHANGELOG.md#check-your-data) lists, and the [known issues](../README.md#known-issues). The hosts are virtual machines on AMD EPYC with 4 GiB a core, whose speeds differ by up to a factor of 2.

| Run | Faults | Operations | Violations |
| --- | --- | --- | --- |
| `--faults 50` with seeds 109, 123, 126 and 128, on 8 cores of a busy 32-core host, with the optimizing compiler | 202 | 71,804 | None. The longest wait for a script of schema changes was 74 s. |
| Seeds 109 and 120 to 128, each on one 8-core host, with the optimizing compiler | 503 | 342,575 | Four of progress: with seeds 109, 123, 126 and 128, the wait for a new script of schema changes to finish reached 126 to 136 s. The limit is 120 s. |
| Seeds 921 to 940, each on one 8-core host, where the nodes run without the optimizing compiler | 1,024 | Not recorded | None |
| Four hosts, seed 204 at `--rate 40`: partitions | 5 | 12,975 | None |
| Seven hosts, seeds 201 and 203: partitions, packet loss, delay, slow disks, power loss | 39 | 86,392 | None |
| Seven hosts, seed 202: power loss, wrong clocks, full disks, a destroyed host | 12 | 48,678 | None |

In the worst of the runs on 8 cores with the optimizing compiler, 53% of the counter writes succeeded; in the best, 95% of every type.
