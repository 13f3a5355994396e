# Snapshots, backups and restores at one cut

## Problem

Atomic commits make every cut whole, but three things read the log at positions that were no cut:

| What | Where it ended | How we knew |
| --- | --- | --- |
| A tiering round at its row limit, and the advance of idle tables | At each shard's own entry | From the code, and from the protocol's model, which fails without this rule |
| A periodic backup | At each table's own snapshot | `MovedRowsRestoreTest`: a move of 100 rows was restored as [0 or 200](bugs/bucket-restore-splits-move.md) |
| A restore from log disks | At each shard's first gap | From the code |

## Rounds

The row limit had two jobs: it bounded memory, and it committed a backlog in steps. One commit can exceed any limit, so the two are now separate.

| Option | Result |
| --- | --- |
| Read each shard to the limit, then continue to the next cut | Not built. A shard with few rows of the table has reached the target by then, so the next cut is always the target. |
| Read in lockstep, from record to record | Not built. It needs all shards' blocks in memory at once, and a log call for each record. |
| Estimate rows per position from the last round | Not built. The first round after a pause, which needs it most, has no estimate. |
| Count one shard's rows up to the limit, and take the first cut after that | Chosen. It reads one shard twice, without decoding. With skew a round is longer, but takes no more memory. [Samples](tiering-catch-up.md) have since replaced the count. |

Append-only rows already streamed into files. A keyed shard is now read in passes, and a pass writes deletion vectors for the files of earlier passes, so one snapshot can add a file
with its vector. The count stops at three quarters of a pass, so that a slightly fuller shard does not get a second, tiny file.

One keyed commit of 20M changes to 15M keys (813 MiB in segments, 4 shards) became one snapshot of 16 files with the right rows, on a tiering node with a heap of 512 MiB.

Trimmed records cannot be searched, so each backup stores its cut as a small object. A log of an earlier release has no cuts: its backlog is one round.

Two wrong guesses, both about `TRUNCATE`:

- "A snapshot may end once the barrier has reached `truncateVersion`." An append-only reload keeps the version of its `TRUNCATE` statement, and commits much later. The task now takes the
  content version at which it first sees the truncation. Taking the latest one in every round could starve under continuous DDL.
- "A table's coverage only grows, so its oldest retained entry bounds the log." That reload starts below the former coverage. With the horizon between the last round and the reload, expiry
  would have trimmed rows that the table needed. Retention now takes the minimum over all truncations.

The REST catalog cannot tell a reload's rows from later inserts, so it runs a round whenever the archive has no logged row and the log has one. That also covers `CREATE TABLE AS` and a swap.

## Backups

The writer reads the catalog, then the log's state, and takes the catalog version of that state's barrier if that is higher. No snapshot is then ahead of the cut, and continuous DDL
cannot make it start over. A backup's name has the sum of its positions, because two backups can have one catalog version. Every trim target is taken before the backup that precedes the trim
reads its catalog, so it is also below any backup with a later name.

The cost is a copy of the needed log every 30 s. Method: one local cluster with default roles, `object-store.latency=20ms` and no periodic jobs; 30M rows of 8 columns (580 MiB in segments), then
`sonmar.backup()`, then `sonmar.tier()`; CPU seconds from `/proc`. The machine was a 32-core AMD EPYC with a load average near 140, so wall times are omitted. Four repeats, the first with a cold JVM:

| CPU seconds | Tiering node | Log nodes | Object store | Sum |
| --- | --- | --- | --- | --- |
| Backup | 5.0, 4.3, 4.9, 4.8 | 3.2, 2.5, 2.4, 2.5 | 3.5, 2.8, 2.7, 2.5 | 11.7, 9.6, 10.0, 9.8 |
| Tiering of the same rows | 16.3, 11.0, 11.2, 9.3 | 6.2, 4.5, 2.2, 2.9 | 2.0, 1.9, 1.9, 1.8 | 24.5, 17.4, 15.3, 14.0 |

That extrapolates to one core at 3M rows a second. We had believed that only stalled tables were offloaded before. In fact every entry that a cut may read was, two to four minutes later, and `cut.retention` is an hour.
So with default settings the same bytes are copied, only earlier. They are new work for a retention below about four minutes, as in the benchmarks. A table with few rows gets four times as many objects.

| Cheaper option | Why not |
| --- | --- |
| Copy only what the backup's snapshots lack | A snapshot is on average half an interval old, so it saves at most half of the upload and none of the read, which the index needs. With the default retention the rest is copied later, and read twice. |
| End all tables' rounds at the backup's cut, and publish after them | It copies almost nothing for a short retention. But it ties every table's interval to the backup, needs a catalog that mixes versions, and gains nothing by default. |
| Restore later snapshots, and delete their rows beyond the cut | Impossible for keyed tables, whose snapshots lack the superseded rows. |

Before a trim, stored segments used to be compared with the log. Now every segment is stored by then, so that would read the log a third time. A process skips the segments that it has written or compared.

## Restores

A scan cannot return the commit records, which may exceed any reply. The log node keeps their locations, and the restore pages through them twice: once to find the staging indexes that each
data shard must reach, and once to apply records up to the first missing part. A barrier counts only in that prefix, so the record of a deposed leader brings no DDL.
Registers go to ZooKeeper, where Kafka tasks already look after an upgrade, so the log needs no way to start with them.

`RestoreProofTest` replays every subset of the simulated disks every 500 ms, under faults and trims; 400 seeds pass. It found one limit. If no disk has stored the record of an epoch that starts inside the backup,
its start may be a trim, so the earlier records are left out. The restore reports that as a possible loss.

Eleven clauses were removed in one build, each with a test of its own in `SnapshotCutTest`, `BackupTest`, `CommitReplayTest`, `TieringNodeTest` or `ImporterTest`, and each of those tests failed.

## Limits

- A missing or corrupt object of the offloaded log leaves a hole, because a snapshot cannot be rolled back. `restore` names it.
- An import's snapshot repeats its parent's positions. Into a reloaded table that has had no round, it precedes the load. The REST catalog does not serve it, but its metadata file exists.
- If all disks are lost during the first backup after an upgrade, the earlier release's backup takes the segments that were copied so far. Those can include rows of a later schema.
