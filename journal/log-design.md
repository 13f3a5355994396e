# The replicated log

## Problem

The log has to take 3 million events a second in 4,096 buckets, acknowledge at 2 of 3 fsyncs, and give every query the
committed end of every bucket, thousands of times a second. A node may come back with an empty, old or corrupt disk.

## Why not Kafka or Ratis

Three options were measured before any product code existed. Three servers and the load generator shared 12 cores, loopback
and one disk; events were 100 bytes. These are single short runs on a noisy machine, so differences under 2x mean nothing.

| Option | Peak events/s | CPU s per million | Reading all end offsets | Stall on pause / kill |
| --- | --- | --- | --- | --- |
| Kafka 4.4, 4,096 partitions, fsync | 0.2M | 17 | not run | not run |
| The same without fsync, each producer on its own partitions | 1.2M | 3.4 | 250/s, p50 29 ms | 16 / 13 s; tuned 4 / 4 s |
| Kafka, 16 partitions of multi-bucket records, fsync | 1.9M | 3.3 | 3,250/s, p50 1.7 ms | not run |
| Ratis 3.2, 16 groups | 2.4M | 4.4 | 600/s, p50 22 ms | 7 / 3 s |
| Prototype, growing WAL file | 2.0M | 1.5 | 2,400/s as offered, p50 0.5 ms | had no failover |
| Prototype, reused WAL file | 4.9M | 0.5 | 2,400/s as offered, p50 0.6 ms | had no failover |

A partition per bucket is 15 times too slow with fsync, and one dead broker stopped all acknowledgements. Ratis matched the
prototype on new files, but when a peer returned with an older copy of its directory, it silently lost 100 of 110
acknowledged writes: a Raft peer with an old log still votes. It would have needed a restart guard of our own anyway.

The argument against writing a log was that the prototype measured the easy part, and logs lose data in failover. So the
protocol was written to run in a simulation from the start.

## Decisions

**The shard record alone determines a node's role.** A node is fenced once it has seen a claim, from the watch or inside a
fence request, and record versions only rise. There is no separate fenced flag to persist: a restarted process has a new
incarnation that no epoch names. The outcome of a compare-and-set is learned only as a newer record, so a lost reply is not a
special case.

**A fence reply has two ends, and does not wait for the disk.** The first design answered once all accepted entries were
fsynced, which lets one full or hung disk block recovery. The reply now gives the accepted end, which bounds what the replica
can ever acknowledge, and the durable end. Recovery seals at the highest accepted end once two nodes report it durable. It is
one polling loop over the latest replies, so it starts over by itself if the only holder of that end is wiped.

**The current replicas hold the whole untrimmed chain.** The alternative, a holder list per sealed epoch, moves less data when
a node is added, but it needs a repair planner, and a new leader would have to collect deduplication state from other nodes.
With whole chains, one class (`Backfill`) does catch-up, recovery copies and the repair of corrupt entries. The cost is that
moving a shard copies all its untrimmed entries; moving only its leadership copies nothing.

**Deduplication state is kept per epoch, on every replica.** Lookups ignore positions past an epoch's sealed end, so a new
leader has nothing to load or undo. To make the state outlive trimming there were three options:

| Option | Why or why not |
| --- | --- |
| Keep entries with an idempotency key for an hour | An hour at the target rate is 324 GB per replica, whatever `cut.retention` is. |
| A snapshot file per node | It needs a second transfer path, for nodes with an empty disk. |
| Checkpoint entries in the log before each trim (chosen) | Replication, recovery and repair already cover them. Each trim rewrites the live records before it, about 45 bytes each. |

Records carry an age, not a timestamp, and expire on the monotonic clock, so clock skew cannot shorten retention.
Idempotency keys later left the heap and the checkpoints: see [idempotency-storage.md](idempotency-storage.md).

**Attempts name their epoch.** A delayed attempt is void once its epoch is sealed. That lets the client report a refusal as
definite after a failover, instead of an unknown outcome.

**The client assembles a cut round.** It asks every node once and pairs each leader's reply with a follower's for the same
epoch. That is one round trip; a leader that asked its followers would take two.

**Failure detection counts ticks, not time,** so a pause of the whole machine causes no reseal. A leader is replaced after 1 s
without heartbeats (3 ticks if its port is closed), and only if a second node agrees and a seal quorum is reachable. A follower
gets 2 s more, since writes continue without it. A node must be live for 10 s before leadership returns to it, so one that
pauses repeatedly stalls writes once.

**The conditional append scans the changes since its position** instead of keeping a map of keys. Unconditional appends, the
common case, then pay nothing per key. A conflict is reported only after the conflicting entry has committed, so that the
retry's cut includes it.

## Simulation

`LogSimulationTest` runs the production server and client on 3 to 5 nodes through 40 simulated seconds of overlapping faults.

It found one real bug, in 1 of the first 4,000 seeds (531). While a leader read entries from its disk for a lagging follower, a
trim advanced that follower's next position, and the entries were sent under the new position. The follower later served them,
with valid checksums. The first guesses were an error in sealing or a second damaged disk; the trace showed one epoch with two
contents, which left only replication. The first 100 seeds had passed, so the default run is not enough after a protocol
change: use `-Dsimulation.seeds=10000`. After the fix, seeds 0 to 11,999 pass.

To see whether the simulation can fail, each of these rules was removed in turn, for up to 1,500 seeds:

| Change | Caught by |
| --- | --- |
| Commit at one fsync | Lost acknowledged write |
| A follower acknowledges before its fsync | Lost acknowledged write |
| A restarted replica counts as an original | Lost acknowledged write |
| A fence reports only the durable end | Lost acknowledged write |
| A fenced follower keeps accepting | Lost acknowledged write |
| Deduplication ignores the sealed end | Lost acknowledged write |
| Checkpoints omit the write records | Duplicate |
| A leader serves before it has the sealed epochs | Duplicate |
| A cut round needs no follower | Stale cut round |
| A node counts as complete without its copies | No progress |
| Seal with one holder | An exception on an epoch of one replica, not a checker |
| No fsync of replayed segments | Not caught; `keepsAnEntryThatRecoveryFoundOnlyInThePageCache` was added and catches it |

## First measurements

One run each, on 32 cores that other builds kept at a load average of about 30, with one shared disk. They show that the rates
are sustained; the latencies mostly reflect the machine.

Three log nodes and the clients in one JVM, 16 shards with a tailing reader each, open loop, beside 2,400 cut round calls a
second. No append failed.

| Appends | Append p50 / p99 | Cut round p50 / p99 |
| --- | --- | --- |
| 128 KB, 90 MB/s (3M events/s at 30 bytes), trimmed every 1.5 s | 7 / 172 ms | 5 / 160 ms |
| The same, never trimmed | 8 / 80 ms | 5 / 51 ms |
| 1 KB, 20,000 a second | 10 / 83 ms | 8 / 103 ms |
| 1 MB, 200 MB/s | 13 / 89 ms | 7 / 69 ms |

The gain of preallocation was not measured again. A log that is never trimmed writes each file twice, zeros first, which may
cost more than it saves on a disk that is short of bandwidth.

Three processes with 256 MiB of heap each, at 10 MB/s. All 11,445 appends were acknowledged, and the log held exactly as many.

| Event | Slowest append |
| --- | --- |
| `SIGSTOP` of one node | 1.36 s |
| `SIGKILL` of one node, twice | 0.65 s, 0.70 s |
| Rejoin and rebalance | 0.22 s |
| Restart with an empty disk (ready after 4.1 s) | 0.15 s |

## Limits

- Trimming is per shard, so a table whose tiering stalls keeps the other tables' entries on the log disks.
- Corruption is found by a read, or by the [verification after a restart](log-restart.md); nothing scrubs the disk. If the only copy of an unacknowledged entry turns out
  corrupt during a seal, the seal waits until that node is restarted.
- Among conditional appends to one key, one always wins, but a steady stream of unconditional ones can starve them.
- A leader whose disk is slow, but neither full nor failing, keeps its shards.
