# Simulating the whole system

## Problem

The log runs on an event loop and had a simulation from the start. Cuts, commits, pins and expiry are blocking code on virtual
threads, on top of Curator, Iceberg and the S3 client. Their dangerous interleavings need a pause between two particular
requests, and the fault test on real processes injects about seven faults a minute at arbitrary moments.

## Options

| Option | Assessment |
| --- | --- |
| Rewrite those parts as state machines | Not built. It would turn Iceberg's and ZooKeeper's blocking calls into callbacks for the sake of a test. |
| Simulate a model of the protocols | Not built. Neither product fault below is in a protocol, so a model would have missed both. |
| A Java agent that puts every thread on one carrier and replaces clocks and randomness | Chosen. It runs the unmodified roles from SQL text down to Parquet bytes. It depends on private members of JDK 25. |

ZooKeeper and S3 are models behind their client interfaces. Threads switch only where they block or take a product lock, so
data races between plain field accesses are out of reach.

## What broke determinism

Each was found by running a seed twice and comparing the stack traces of the first random draw that differed.

| Cause | Remedy |
| --- | --- |
| Identity hash codes and the salt of `Set.of` order hash tables | `-XX:hashCode=2`; a constant salt |
| A virtual thread's hash code is its ID, which ordered the interrupts of `shutdownNow` | An ordered set in the executor and in `TaskGroup` |
| Static initializers draw random numbers, in whichever simulation comes first | A draw below `<clinit>` uses another generator |

Three more hung or aborted runs: the JVM's cleaner shut down a crashed process's executor from outside; a thread blocked inside
`ConcurrentHashMap.compute`, whose monitors are now simulated; and a wait on a Guava cache's load spun for ever once the archive
used such a cache. The first remedy for the last one walked the stack inside `ConcurrentHashMap`'s tree lock too. One run then had
two distinct but equal `MethodType` objects, probably because linking the lambda changed the JDK's intern table reentrantly. That
was not reproduced; the hook there now links nothing.

## What it found

- After a commit by a node whose clock was over a minute ahead, Iceberg rejected every other node's commit, because its snapshot
  log must be sorted (seed 4). Metadata files now carry no history. The first fix removed it after applying a schema change,
  so a commit after `ALTER TABLE` still failed (seed 116).
- An idempotency key was registered with a digest of the statement's plan. After `ALTER TABLE` the retry had another plan and got
  `22023`, which means that nothing was written, although the first attempt had been applied (seed 1 of the first run with
  `ALTER TABLE`). The registration now also has a digest of the statement. A retry with another plan returns the recorded row
  count, or `40003` if there is none. Evaluating the first plan again was rejected: it would have to be stored for an hour.
- A sliced aggregate forked a prefix sum of a few integers to the common pool for each batch, which a simulation cannot schedule.
- A gateway that had had no session for longer than the retention took a cut on an expired version, 10 ms before it restored its
  pin, and the query failed with `72000` (seed 144). [catalog-and-pins.md](catalog-and-pins.md) has the fix.
- A request that reached a worker during its shutdown failed the query with an internal error (seed 164). A closed executor now
  gives `57P01` on every role, and the gateway moves the scan.
- One false alarm: `CALL` waited for its one-hour timeout after a lost message. TCP loses a message only with its connection, so the
  simulated network now resets such a call after 30 seconds. A review found that the product had no such bound, so an RPC client
  now pings a connection that has been silent for 25 seconds with a call pending.
- Two runs of a seed diverged in 4 of 7 cold JVMs: a static `ConcurrentHashMap` calls `Thread.yield` while another simulation creates
  its table. With a spin in its place, 6 of 6 repeated. Drawing no preemption in static initializers had not helped.

## Removing rules

| Removed rule | First failing seed |
| --- | --- |
| A fence reports accepted entries (log simulation) | 248 |
| A fenced follower refuses (log simulation) | 83 |
| Deduplication; highest barrier; retention from a pin's end; supersession; no cached state for an earlier cut | 0 |
| Files of a held lease stay | 1 |
| Conflict check of updates | 27. Increments rarely overlapped, so the workload now sends them in pairs. |
| Expiry stops at an open pin | None of 40. The ended pins' retention hid it, and the checker allowed any query older than the retention to fail. It now allows that only after the gateway lost its session. |
| A commit is checked against the head | None of 40. The lease and the pointer's compare-and-set leave one case: a lost reply, then another writer's commit. |

The last two are each caught by a scripted scenario. The first version of the second one passed without the rule, because a
5-second outage ended before the commit gave up; only removing the rule showed that.

## Cost

A quarter of the CPU time went into walking the stack at each lock and random draw, to find a static initializer. Walking only
if `Continuation.isPinned` was tried and removed: on JDK 25 it returned true in an ordinary virtual thread, and missed
the initializer of zstd, which made two runs of a seed diverge. The rest of the profile is flat.

A long run also slowed down and filled its heap: half of the ended simulations stayed reachable from the archive's static
executor, which never learned that a crash had discarded its threads. Without that leak, 3,000 seeds took 2,925 CPU seconds on 8
virtual cores. The build runs 320. Seeds beyond the first hundred keep finding something:

| Seed | Finding |
| --- | --- |
| 442 | A clock that was set back during a manifest list's upload failed the commit with an internal error. The snapshot's time is now taken afterwards. |
| 1144 | A false alarm. An insert was retried after `DROP TABLE` and `CREATE TABLE`, and P2 added up both tables. Scoping keys by table name was rejected: reloading a new table with the same keys would silently write nothing. The first correction counted each table separately, which an independent reader found too broad. A row may be in a second table only if its insert overlaps the replacement or truncation of its table. |

## Review of the fault test against the documents

| Gap | Now |
| --- | --- |
| Nothing showed that the cache answered any query | A probe. With a single attempt, the cache answered 110 of 118 drawn aggregates through 29 faults. |
| Up to half of the operations could fail with an internal error | Any such error is a violation |
| Every query had one scan | Self-joins, subqueries, windows, cursors, and cached joins with a changing table |
| No `ALTER TABLE`, `TRUNCATE`, `ROLLBACK`, saved cut or reused key | A scripted table life cycle, each step on any gateway |

With these checks, seeds 11 and 12 found no violation in 23,193 operations and 67 faults.
Kafka sources, table retention and restore have scripted tests, but no random faults.

## With a commit shard

Two removed rules stopped working when the log got its commit shard. Without `CommitTracker.awaitCommit`, the long polls of the commit records became busy
loops and no seed ended; they now have their own method. A fenced follower that keeps accepting was not noticed in about 700 seeds, against 83 before.
It has a scenario that delays one message past the fence, and which loses an acknowledged entry in 10 of its 20 seeds without the rule.

The random runs missed it because only the commit shard's acknowledgements reach a client now, and a commit must stage its parts first, which the same faults stall. The leader, the follower and the client must also all miss the new epoch,
which watches and heartbeats announce at once. A fault with those cuts and a late link from any host was not noticed in 200 seeds, since it rarely hit a healthy commit leader and the next fault overlapped it.
Aimed at the commit leader of a ready cluster, with a delay just beyond the failure timeout, it loses an acknowledged commit at seed 2. It has its own runs, so the other seeds are unchanged.

Two runs of a seed also diverged, because the agent replaced calls of `System.nanoTime` but not the method reference. It now replaces both.

## Erasures, MERGE, summaries and policies

They have a workload of their own. Adding them to the first would have changed all its schedules, and its model replays the log, in which an erasure leaves no entry.
This model has only the clients' statements: each adds its own power of 8 to a pair of rows. It does not check that erased bytes are removed. Five mutations fail it.

It found [an uncaught cancellation](bugs/stopped-preload-leaves-uncaught-exception.md), and three ways in which the simulations of one JVM were not isolated:

| Shared state | Effect | Now |
| --- | --- | --- |
| The memory account of summaries | One simulation's merge woke another's thread. | The agent omits that reservation. |
| The data directory | A tiering node read the job files of another simulation. | Each host has its own. |
| The JVM's uptime, which a worker reports to its peers | A seed took another course in a JVM's first 30 s, so a failure did not repeat alone. | It is constant. |

My first guess for the last was the memory that crashed processes leave in the shared accounts. That is about 0.8 MB a seed, far below their limits. Comparing the stacks of two runs' random draws found the cause.
