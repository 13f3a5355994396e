# Table metadata at millions of files

## The problem

Reading the code against a target of 8M files showed five steps whose cost followed the table. We did not time the old code at
that size: each step needed about 2 GB of heap for 8M paths alone.

| Step | What it did |
| --- | --- |
| Plan | Merged every deletion vector of the snapshot into one map, after each commit |
| Commit | Iceberg merges manifests by age, so one late file widened a manifest's day range for good |
| Commit on a newer head | Put every file in a set, to check a few |
| Compaction | Listed every file in each pass |
| Expiry | Listed every object and every reference, every 30 s |

## Manifests

| Option | Verdict |
| --- | --- |
| Keep Iceberg's commit, and rewrite manifests in the background | A second mechanism, and deletion vectors would still not be found by data file |
| An index of our own beside the manifests | A second record of the table's files, which could disagree |
| Write the manifests ourselves with Iceberg's writers | Chosen. It replaces `StagedTableOperations`. |

Data manifests divide the files by lowest time, like B-tree leaves of 512 to 2,048 files, and each has its own delete manifest. The
manifest list only has day bounds, and a day is 3,650 files, so exact time and key bounds go in the manifest's name. Extra Avro
fields would be cleaner, but we could not test every outside reader against them.

Each deletion vector now has its own Puffin file. That costs a request for each changed file (3% of the tiering node's CPU in the
dashboards workload at scale 0.05), and lets expiry delete a vector without searching for others in the same file.

Dropping the snapshot log from the metadata also fixed a fault: Iceberg rejects a log whose timestamps go back by over a minute, so
one commit from a node with a fast clock stopped tiering on all others.

## Expiry

An object is in consecutive snapshots. So what an expired snapshot alone refers to is its difference from the next one, minus what
is old enough to be in an earlier saved cut, which sequence numbers tell. The full sweep remains for uncommitted objects, `TRUNCATE`,
`DROP TABLE` and an interrupted pass. It marks into a Bloom filter, where a false positive keeps garbage. We rejected hashing the
listing instead, because there a collision would delete live data.

## Late rows

Two faults showed only when we modelled years of ingest. Multi-day files stopped being compacted at 262,144 rows, so their number grew
without bound and every query selected all of them. They now form a buffer tree of 512-, 64- and 8-day periods; with rows scattered over
six years for 2,000 rounds, at most 30 files overlap a day (`CompactionPlannerTest`). And a few late rows of the same day stretched each
on-time file back to midnight, so an hour's query would select half of the day. A large file now leaves them out.

## What the benchmark found

The figures are in `docs/performance-metadata.md`.

- Writing the history spent 68% of its CPU in the collector, since Iceberg's object for a file takes about 7 KB. Building them one
  manifest at a time, together with a change to the parallel collector, brought that to 34%.
- Compaction planning loaded changed manifests one after another: 10.6 s for 500 changed files. It now loads 32 at once; we have not
  timed that case again.
- Our first runs expired nothing, because the benchmark's own client had the default `cut.retention`, and the check for leftover objects
  passed trivially. The benchmark now also requires that one snapshot remains.
- The object-store stand-in died after 27 minutes. Its heap grew by about 3.5 MB a minute: the JDK's HTTP server keeps a connection that
  a handler closes without a reply, and frees it if the handler throws.
- The first figures missed the targets: a cold plan took up to 2.9 s, a commit 2.5 s and a new gateway's first plan 7.8 s. The cause was
  the machine, with a load average of 75 to 215. On an idle one, the same planning and commit code took 0.44, 0.55 and 1.5 s.

## The CPU cost of tiering

A dashboards run showed 1.8 cores of tiering at 50,000 events/s, which would be 36 cores at 1M. We expected a slow encoder, and could
not reproduce the figure. The likely cause is the ten minutes of backlog that the workload ingests first: after it, the node used 1.0
cores for 30 s, 0.66 for the next 30 s and then 0.29. Over the backlog and that first minute it took 82 CPU seconds for 43M rows.

At 300,000 appends/s the profile is 34% reading, sorting and encoding, 28% JIT compilation and 18% collection. Two attempts, one run each:

| Change | Result | Kept |
| --- | --- | --- |
| Compress a sample of each page first | zstd stayed at 3.2% | No |
| The parallel collector | Collection fell from 18% to 13.5%, with full pauses of up to 0.8 s on a 3 GB heap | No: on 16 GB such pauses would endanger the lease |

[tiering-cost.md](tiering-cost.md) continues this.

## An earlier run with 8M files

On 8 cores, the medians were 6.8 ms for a warm plan, 0.31 s for a cold one and 0.29 s for a commit. A gateway started in 3.5 s, and its first statement took 1.5 s, or 2.7 s on 3 cores.
