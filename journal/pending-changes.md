# Pending catalog changes

## Problem

The catalog is in ZooKeeper and the rows are in the log, so a transaction with DDL had two commit points. A failed `TRUNCATE` and load left the table
empty, and a swap could become visible before its load. An earlier attempt to order the two commits (42fd0c1f) caused three losses and was reverted.

## Options

| Option | Result |
| --- | --- |
| Keep the whole catalog in the commit shard | One commit point, but pins, leases and archive commits are ZooKeeper transactions with the catalog, and would all move. Not built. |
| Create the catalog versions first, and undo them if the commit fails | Readers complete any barrier that they miss, so the DDL would be visible before the decision. Not built. |
| **One pending change, which the record decides** | Chosen. It adds one ZooKeeper transaction to DDL with rows, and two operations to every other catalog commit. |

## Decisions

**An aborted change consumes its versions.** Deleting the pending change after a definite refusal would save a barrier, but a concurrent resolver may
already have sent the empty barrier of that version. Gateways would then wait for a content version that never comes.

**Each attempt to store it has a new ID.** After a lost reply the gateway treats its own earlier attempt as anyone else's, and aborts it after 200 ms.
Recognizing it would have meant proving that the stored edits equal those of the last evaluation.

**"No change is pending" is a create and a delete in the same `multi`,** because ZooKeeper cannot check for absence. Other commits need no further read.

**Readers never abort.** They end a pending change only when a barrier or a log entry has shown its version, which means that it is decided.

**Expiry ends the pending change before it reads the history.** An import's pending change names files of a lease that may have ended, and a saved
cut may be behind the horizon by then. Without this, expiry would delete what a committed change refers to.

**A new table's ID is reserved by an empty version.** Its parts carry the ID, and are staged before the creating version is known. Staging them again
after each race with a tiering commit would let a large `CREATE TABLE AS` starve. The cost: "absent in a later version" no longer means dropped.

## Evidence

The system simulation now runs transfers, reloads, swaps and moves as multi-statement messages, and audits five tables at one cut. It notices a change
that takes effect without its record, one that is dropped without a barrier, and a snapshot that ends between two shards. Two rules have scripted scenarios:
that a reader finishes the change, and that a pending change blocks the catalog. A search with random faults for the latter was stopped after several minutes.
In the scenarios, a paused gateway delays a query and another session's DDL by less than 500 simulated ms.

## Large commits

A worker polls each shard once for all tables. After a commit of 1 GiB, a query of another table waited until that poll had passed all of it: 256 of 256
large entries in `SharedLogReaderTest`. The poll now stops at its first full reply and restarts at a fresh cut, and queries meanwhile read only their own
table, so they wait for one. Workers do not read a commit's parts ahead of it, so the first query of the loaded table itself waits for all its rows.
