# One memory budget for a node

## Problem

Sixty sites read the heap's size, and seven classes accounted for memory, each against its own fraction. A gateway's fractions summed to 190% before
writes. That a mixed load within every limit could end a node was known from reading only. `MixedHeapTest` now runs it: a gateway of 320 MiB whose
prepared statements and cursors are full gets four each of nine kinds of large request at once, beside small reads and writes that must not fail.

## Options

A request takes its accounts in sequence: message, parameters, statement, query, write. So one shared limit can deadlock: messages fill it, and
their statements wait for them.

| Option | Verdict |
| --- | --- |
| Scale the fractions down until they sum to 100% | Not built: every documented limit of one request would fall to a third. |
| One shared limit, and one request that may exceed it, as Trino's former reserved pool | Not built: a transaction holds its memory while its client waits for a read on another connection, and that read may need the permit. |
| Rank the accounts, and admit a request if no later account has a holder | Not built: an open transaction is nearly always such a holder. |
| Measure the heap after each full collection | Not built: plans are held by soft references, which count as live, and a node that waits no longer collects. |
| Under pressure, an account admits one request beyond its minimum | Chosen. One request could already take three quarters of an account, so any request could already wait for any holder of its account. Pressure adds no new kind of wait. |

One request of each account can still exceed the heap, so at 85% requests wait for any account, with their timeouts, and running ones are refused.
A write or query that grows fails at once there, because those that would release memory may be queued behind it.

The root is a constant of the process, not a parameter of every constructor: nodes in one test JVM share a heap, and the parser, vectors and functions
have no context to carry it. `MemoryPool` and `WriteMemoryPool` take a tree. They keep their own rules for the one large request, and queries still
wait for their turn in `LargeQueryQueue`, since they wait for a permit and hold no bytes. `ReplyBudget` is direct memory, and stays separate.

## What the test found

The tree alone did not pass. Three things were in no account:

| Uncounted | Size in the test | Change |
| --- | --- | --- |
| A cursor counted its text, but also retains its syntax tree and plan | 27 cursors were admitted, against 6 now | It counts as a suspended statement does |
| The 600 computed arguments of one `ARRAY[...]`, each below the growth limit | 66 MB of `long[]` and `int[]` alone | A call's arguments are bounded together, and the batch is split |
| Each encoder of a write holds about three copies of a chunk of 7 MiB | About 100 MB, inferred from a class histogram | One encoder for each 256 MiB of heap |

With all three, the most that a full collection left was 223 MiB (one run). But the test then also passed with the tree's thresholds disabled, since most
estimates are generous. So it gained transactions that each hold a third of the heap, whose size is exact. For those the thresholds now leave out the 32 MiB of an idle node.
They also showed a fault of the tree: above 70% it refused every new prepared statement, and a driver prepares its `COMMIT`. Small ones are now exempt.
Whether the test now fails with the thresholds disabled was not checked; `MemoryTreeTest` covers each of them.

## What remains

A write that waits for memory holds the batch that it was about to add, uncounted. The fixed buffers of `HeapLimit` are now [withheld by role](heap-roles.md).
