# What a load of segments repeats

## Problem

Both serving groups decoded, sorted and packed the same window at the same time, and a returning worker did so again. At 3M changes/s, a worker also downloaded about five times what it kept, and a restart was [bound by the network](scale.md).

## The limit

At 1M changes/s the window has 540M rows, which are about 7 GB in Parquet and 7.2 GB as segments. On one EPYC core, compiled code writes a row's 14 columns from Parquet pages in 66 to 87 ns.
Two copies are therefore 70 to 95 core-seconds, and one copy and a transfer about half of that. Of 69 ns, the scatters take 23, packing 13, sorting 7 and first touching the memory 7.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who reads which part | Each worker asks its replica before each part, and takes the parts in random order. It retries later if the replica is reading that part, for up to 10 s. | An owner for each part: it needs an agreement, and a second rule for a worker's return. A call that waits for the replica's read: it would hold a permit, and two could wait for each other. |
| Equal parts on both workers | Times are divided at the value with the most trailing zero bits. | The midpoint, which depends on each worker's first request. A partition that crosses a boundary is not copied. |
| Groups that divide the shards differently | No copy | Selecting shards and writing again keeps most of the cost, and has to combine several sources' positions. |
| Other shards' rows | Tiering already wrote each large append-only file from one shard, so its name now says which. | We had assumed that the files mix shards, and planned to forward row groups within a group. Naming small files too would make compaction keep one for each shard. |
| The order of loads | Those of the waiting request that lacks the fewest bytes | Arrival order: after a restart, one new panel puts the whole window ahead of the edges that the restored views need. |

A copy has its source's positions, and takes in the recipient's changes like any partition. A failed or silent replica costs only time: the remaining times come from the archive.

## Result

`bench dashboards --fill import --scale 0.02 --change-rate 150000 --query-rate 600 --analysts 0 --seed 8321` on 8 pinned EPYC cores of a busy host, with a window of 81M rows. The workers had the thread priorities
of a large machine and 6 compiler threads. Each row is one run, and the runs did not alternate. CPU times are both workers' core-seconds until the recovery.

| Build | Failed panels | p99 within 500 ms after | Writing loaded rows | Copying them |
| --- | --- | --- | --- | --- |
| 8a3d83f7 | 15,397 | 60 s | 21 | |
| ff7f75de with the copies and the order of loads | 5,804 | 45 s | 10 | 1.2 |
| aabadf9a, with many other changes | 7,624 | 45 s | 11 | 0.5 |

Not measured: the file names, which tiering uses only above about 370,000 rows/s; the order of loads by itself; and what a copy costs the refreshes of its source on a slow network. Up to four replies of about 14 MB are in flight.

## Not done

- Imported files and those of earlier releases name no shard, so every worker of a group downloads them.
- A replica that is slow but replies within 5 s is still preferred to the archive.
- Combining a block's columns into three words before one scatter would save about 13 ns a row by arithmetic, for another 90 lines.
