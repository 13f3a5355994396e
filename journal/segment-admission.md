# Which rows a worker loads when they do not fit

## Problem

A worker whose window exceeded its segment budget, as after the loss of a worker in each group, loaded and evicted it without end. Every load was compared with the whole
budget by itself, and the eviction took rows that the next request needed. On one machine: four workers with 45 MB of a window each, a budget of 60 MB, an object store of 8 MB/s,
10 refreshes and 2 panels with new literals a second, a timeout of 5 s, and one worker of each group killed.

## Options

One run each on a shared machine of 32 cores, under a load average above 100. The figures are of the 50 s that start a minute after the fault.

| Option | New literals that failed | Downloaded | Median refresh |
| --- | --- | --- | --- |
| Before | 51 of 91 | 369 MB | 8 to 13 ms |
| Refuse what displaces active rows, and scan instead (`cache.disk-size=0B`) | 15 of 99 | 399 MB, by the scans | 6 to 8 ms |
| Load it to the disk first, and refuse only without room there (chosen) | 0 of 101 | 0 MB | 8 to 13 ms |

A refusal alone ends the loop and keeps the refreshes, which need only the window's edges. But each new literal then scans the window, and those scans saturate the same store.
Beside them, none of 676 panels of a small table failed. From the disk, a new literal took 14 to 24 ms at the median; the files were in the page cache, which they would not be at full size.

## The rule

- A load fits if it, the changes, the running loads, the partitions read within 30 s, and the request's own idle partitions stay within the budget. The partitions that it replaces, as for a new column, do not count.
- A refused request does not mark its partitions as used. Otherwise half a window, which serves nobody, would keep the edges of other views out.
- The refusal needs no timer: nothing was loaded, so the same sum refuses the next request. The exception is an estimate that is too low, as for rows that are still in a tail. So a store remembers the
  true size of what the budget has dropped for two minutes, and no estimate of those times is lower.
- Changes and low estimates can still exceed the budget. Then idle partitions go first, and the largest store's active ones move to the disk, or go. They return while a tenth of the memory stays available.
- A table within 1/16 of the budget is always admitted, at the expense of the largest.
- A takeover must fit in memory, because a whole group serves better than a disk. With one worker killed, the survivor stayed not warm, the other group answered every panel, and 10 MB were downloaded in 50 s.
  A start and a drain may use the disk, since no other worker would ever take those shards. A worker whose share does not fit is ready, or a rolling restart would wait for it forever.
- A gateway runs 8 scans of a table at once after a miss for lack of rows, changes or memory. The others wait and are not refused, since a cache must not fail a query. A scan stops counting after 10 s, when the workers' own limit has long applied.

It replaces the admission of recent rows "whatever they displace", the eviction by age alone, and the comparison of partitions before and after it that detected a lost window.

## What remains

In the first 20 s after the loss of a worker in each group, about 50 refreshes time out, as before: the edges of the new shards wait for the same 8 MB/s as the window.
