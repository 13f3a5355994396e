# Many idle tables

## Problem

On 2 cores, creating tables slowed to 600 in 150 s, and archive commits were retried. Reading the code gave these costs for 2,000 tables
and 16 shards, even if none is written:

| Cost | Count |
| --- | --- |
| Empty snapshots, which let the log be trimmed | 2,000 commits a minute, which would use up the 32-bit catalog version in two years |
| Log reads by each serving group's followers | 32,000 a second |
| Log reads by tiering rounds | 32,000 every 30 s |
| Reads of the whole catalog history by expiry | 2,000 every 30 s |
| A rebuild of the catalog from all stored changes in every process, and a gateway's check of every snapshot | One for each version |

## How an idle table lets go of the log

| Option | Verdict |
| --- | --- |
| A longer idle interval | The log would be offloaded or kept for that long, and the reads remain. |
| A reader takes a trimmed position for an empty one | Right while it holds its pin, and silently wrong once it has lost it |
| An object in the store that lists empty ranges | Concurrent writers need a merge protocol, a listing can miss it, and readers and the restore get a new case. |
| An edit of each table's entry, without a snapshot | Still a version for each table |
| One catalog object that raises the positions of all idle tables | Chosen. Readers, pins, saved cuts and backups see what an empty commit gave them. |

The object names each table's snapshot. Our first design named only the table, since coverage never falls. But a restore can combine the object of a saved cut with an
older backup's snapshot, and would then have skipped the rows between them.

## Finding the idle tables

A cut round's 64 table slots do not suffice: 20 written tables share theirs with a quarter of all tables. Log nodes already index each entry's table, so a new request
lists the tables of up to 4,096 entries without reading them. It must wait for a segment's verification after a restart, as a read does; an unverified position is present, but has no table yet.

Workers follow a table from its first entry until it is found idle, and for 30 s after a query. Counting a tail's changes, as `sonmar.tiering` does, is no such query.

## Other changes

- Commits of one process take turns, instead of conflicting with each other.
- A catalog version is derived from the previous one, and shares its index of names. Before, rebuilding took 4.2 s of a gateway's CPU time in a run with about 2,300 versions.
- Tables that leave idleness share 48 permits, so that a burst of them does not queue ahead of a busy table.
- ZooKeeper's data version wraps around, and the catalog node's value makes up for it. The data version -1 is skipped, since it matches any.

## Measured

One run of `bench tables --duration 45s --rate 20000 --heap 6GiB`, before the second and third of those changes, on 8 cores of a busy machine with a load average of about 150.
Latencies mean nothing there, and the earlier code was not run.

| | One table | With 2,000 more |
| --- | --- | --- |
| Cores of the gateway, log nodes and workers | 0.40, 0.45, 0.47 | 0.38, 0.44, 0.48 |
| Highest tiering lag | 71 s | 127 s |

Creating the tables took 65 s. The tiering node, which has a lower priority, got 0.7 cores, spent half of them compiling, and had not archived all first rows
when the run ended. So this run does not show that 2,000 tables tier on time.

[Three later runs on idle hosts](../docs/performance-metadata.md#2000-tables) do.
