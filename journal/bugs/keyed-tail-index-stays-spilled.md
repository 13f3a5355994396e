# A keyed tail's index goes to disk, and stays there after the catch-up

**Found by** the third [full-size run](../recovery-at-full-size.md).

**How it showed.** Nearly all panels of `orders` were refused from two minutes into the catch-up, although its tail fell to 3 minutes. Each change read and wrote a page of a spill file, serially in its shard.
In the thread dumps, hundreds of requests waited for that on two workers, one of which had lost over half its time to other guests. Every refresh of the table needs all shards.

**Cause.** We had suspected the tails' quota of 25%, but by the size of the tail they had about half of that. Three other things combined:

1. Rows that had left the window stayed for 12 minutes, so the segments grew to their limit, 9.6 GB on each worker with three shards. The indexes of the tail and of the new snapshots' files came on top.
2. The hash table had 64 partitions of any size, and each needed one free range. At 80% the pool had enough bytes, but in the small ranges of evicted chunks.
3. A spilled array never returned, and a partition was allocated again only when it next grew. After a trim it had room for a quarter of an hour of new keys.

**Fix.** Idle rows go while the segments and all indexes exceed 70% of the budget. A spilled array that is read moves to memory in blocks of 64 KiB (`SpilledLongs`), which also covers marks, key indexes and column copies.
The hash table splits a partition above 8,192 keys, so a change pays for at most one small rehash however long the tail is, and it rebuilds one partition for each entry while most of its keys are released.

A new snapshot itself was not the cause. A store indexes and copies its files before it switches, and in the dumps no refresh waited for that.

One worker with one shard had a ninth of those workers' load and memory, in real time: 62,000 changes and 200 panels a second, and a budget of 1.8 GB. Tiering was paused for 15 minutes, and then resumed for `orders`.
The figures are CPU samples of 2 ms in the pages of spilled arrays, in 10 s of each minute, from one run each on a shared machine.

| Build | At a tail of 13, 14 and 15 minutes | In the next three minutes, with a tail of at most 30 s |
| --- | --- | --- |
| Before | 7, 22, 19 | 56, 68, 57: the hash table and the files' indexes and copies |
| With small partitions, idle rows freed, and arrays that return whole | 0, 0, 0 | 27, 11, 24: the files' indexes and copies |
| With arrays that return in blocks | 0, 0, 0 | 0, 0, 0 |

No panel failed in any of them, since this shard had a third of the changes and a faster disk. So they show the spill and its persistence, and not the refusals. The second cause is inferred from the spill at 80% and from the last row.

**Cost.** Rows that have been idle for 30 s can be freed earlier. A keyed tail whose marks and index exceed a quarter of the budget still pays for pages of files.

**Test.** `KeyIndexTest.tailIndexFitsInFragmentedMemory` and `tailIndexShrinksAfterItsRowsAreReleased`, `SpillableMemoryTest.spilledArrayReturnsToMemoryOnceThereIsRoom` and `largeArrayUsesFragmentedMemory`, and `FullBudgetTest.onlyIdlePartitionsMakeRoomForIndexes`.
