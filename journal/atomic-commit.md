# Atomic commit

## Problem

Up to 0.3.0 each shard committed its part of a write by itself, and so did each table and each DDL statement. A failure left a
transaction half written, and a retry had to find and complete the missing half. That code doubled `sonmar-ingest` to 12,000 lines and
still left about a dozen known issues: a failed `TRUNCATE` and load emptied the table, and a restore could split a move. No fault was
needed to see it: beside transfers between two tables, 1,903 of 3,616 queries saw half of one.

## Options

| Option | Result |
| --- | --- |
| Transaction markers and a last stable offset, as in Kafka | One open transaction holds back every fresh cut, so a paused gateway stops the dashboards. Aborted rows also leave gaps in the offsets, which tails and views rely on being dense. |
| Two-phase commit, visible at each shard's marker | Shards get the markers in different orders, so a vector of prefixes is seldom atomic. In a model with 2,000 commits/s and 6 nodes, the p99 wait for an atomic cut was 0.1 s with 1 ms of jitter, and 4 s with 2 ms. Timestamps repair the order, but then readers wait for paused gateways. |
| Atomic transactions beside a non-atomic bulk path | It keeps all the completion code, and buys nothing. Emulated on the old log, staging and committing matched the throughput of writes without a key, and had at least 1.36 times that of writes with one. |
| One scalar position for the whole log | Every consumer of positions changes, and a single position cannot page through a commit of 1 GiB. |
| **Staged parts and one commit shard** | Chosen. Positions stay dense vectors, so cuts, tokens, tails and views keep their logic. It costs a write without a key one more serial fsync, and a cut round now depends on 3 nodes instead of all. |

A randomized model of the protocol passed 40,000 histories before any code was written.

## Rules

`CommitRuleTest` removes 21 clauses of rules 1 to 6, 8 and 10, one at a time, and requires the log's simulation to notice.
Rules 7 and 9 are outside the log.

| | Rule | Without it |
| --- | --- | --- |
| 1 | A record lists only parts that two replicas have. | A seal drops a committed part. |
| 2 | Cuts and position maps come from committed records, in the listed order, and a follower confirms each cut. | Half a commit, or a stale cut |
| 3 | A reply, also to a duplicate, waits until cuts include the record. | An acknowledged write is missing. |
| 4 | Write IDs and keys are tested first, and a refusal stands for all attempts of its epoch. | Two attempts commit, or a refused one does. |
| 5 | Conditions see uncommitted records. Omitted hashes and the time before a failover conflict. | A lost update |
| 6 | A stale content version is refused, and a part has its commit's version. | Rows reach a replaced table, or a `TRUNCATE` hides its own load. |
| 7 | The record decides a pending catalog change, and any process can end one with an empty barrier. | DDL without its load, or a dead gateway blocks queries. |
| 8 | A trim commits a floor, indexes it, and keeps the parts of untrimmed positions. | A paused gateway commits trimmed parts. |
| 9 | Snapshots and backups end at a cut. | They hold part of a transaction. |
| 10 | A register is a compare-and-set in the record, and a checkpoint repeats it. | Kafka records repeat or are skipped. |

Random faults did not expose two clauses: the follower's confirmation within about five minutes of seeds, and the standing refusal within 200 seeds.
Each has a scripted scenario instead.

## Decisions in the log

**A new leader takes its state from its node's index.** Every node applies the committed records anyway, to map positions. So registers, floors,
write IDs and the barrier need no second bookkeeping for each epoch: the leader waits until the index has the sealed records, and copies its state.

**The map holds each part's epoch.** A node that has not heard of a seal may hold a void entry at the same staging index. With the epoch in the map,
any replica can serve any position, and a read survives the death of a data shard's leader in under 20 simulated ms, before the seal.

**Nodes follow by long poll, and replicas relay.** A push would need the leader to track every node. The poll is always outstanding, so a record leaves
for the other nodes as early as its acknowledgement does. A data shard's leader that is cut off only from the commit leader gets the records, and sends its floors, through a follower.

**The first version broke the fast restart.** The replay needs every untrimmed record, and records lie between the parts, so a start scanned the whole
write-ahead log; `LogRestartTest` timed out. Separate files for the commit shard would double the fsyncs. Storing each record's location would still cost one random read
for each. The segment summaries now copy the records. A start still takes time in proportion to the untrimmed records.

**A floor waits for unlisted parts.** A floor that followed the trim position would expire a slow upload again and again. One that always lagged by a minute would keep
a minute more of the log on disk. So it stops only at a part that no record lists, for `log.staging-timeout`, and not at all on a full disk.

**The leader remembers refusals.** The old client treated a refusal as final only for reasons that cannot cease to hold. A register's version can, so the leader now
repeats its refusal to any delayed attempt.

**A dead gateway's waiting commits lose their right to reserve.** Otherwise ten of them would each reserve the key in turn, and delay a writer by 2.5 s.

**Migration has no protocol of its own.** A data shard's leader moves its old keys to runs and adds an `origin` to the shard record, and the commit leader reads those.
The same path starts a new cluster and a restored one. A client that sees the origin also sees the runs, so it cannot miss an old key.

**Old disks need a new check.** A shard must not open below what the archive covers, but staging indexes and record indexes are not positions. A seal that
relies on restarted nodes now reads the commit shard's last record, and a data shard waits for the index to tell which parts it must have.

## Throughput

All writes now pass one event loop, so the goal was room for 100,000 commits a second with every check.
[Ingest performance](../docs/performance-ingest.md#the-commit-shard) describes `CommitBenchmark`, and has the result at that rate.

The table shows what each change gains by itself: each row removes one from the final code. The offered rate was 500,000 a second, for 6 s after 8 s of warmup,
in three interleaved runs on an idle virtual AMD EPYC with 32 cores. The loop's time is the commit leader's CPU for each commit.

| Variant | Thousands of commits a second | Loop, µs | Cut round p50, ms |
| --- | --- | --- | --- |
| Final | 171, 230, 245 | 5.3, 3.8, 3.5 | 40, 12, 10 |
| One call for each commit | 138, 156, 153 | 6.1, 5.4, 5.6 | 10, 10, 10 |
| One record for each commit | 118, 130, 124 | 7.2, 6.6, 6.8 | 10, 10, 10 |
| Conditions scan the window, with no hash table | No run ended within 60 s | | |
| 16 bits of each key in memory, as in 0.3.0 | 160, 178, 170 | 5.7, 5.0, 5.3 | 8, 8, 9 |
| Probes of the recent keys read each record | 209, 202, 237 | 4.0, 4.4, 3.8 | 11, 12, 12 |
| 16 key blocks in flight instead of 64 | 250, 258, 269 | 3.5, 3.3, 3.1 | 9, 8, 9 |
| Cut rounds queue behind commits | 212, 206, 240 | 4.0, 4.1, 3.6 | 112, 109, 89 |
| Final, and the parts are really staged | 138, 120, 135 | 5.7, 6.5, 5.8 | 10, 11, 11 |

The hash table of conditions is essential. Batching records gains about 1.8 times, batching calls 1.5 times, and the longer fingerprints 1.3 times even
with only 3M keys; their gain grows with the number of runs. Letting cut rounds overtake commits shortens them about nine times under overload.
The final code's first run was an outlier whose cause is unknown, so gains below about 1.3 times are not established.

Two guesses were wrong. Both came from profiles on an overloaded machine, where the loop was waiting for a core rather than working. Hash bits in the slots of the recent keys gain
nothing measurable. More key blocks in flight gain nothing either; fewer may only look faster because they postpone that work.

The conflict window is indexed lazily, because upserts write far more hashes than conditions read. A write only stores its array. The first version then indexed everything
since a condition's cut at once, which can pause the loop for as long as a million insertions take. A condition now indexes about 1,024 hashes, and scans the rest.

Not measured: an hour of keys at this rate, which would need 2.3 GB of heap; more than three log nodes following the records; separate machines;
the time of a start with hours of untrimmed records; and how much the parts of a 1 GiB commit delay others in the shared write-ahead log.
