# A change discards only what it touches

## Problem

A segment store was valid for one list of columns and one list of shards, and its columns only grew. A model tester found five ways in which a small change cost a whole window.
Each new figure is one run on 32 shared cores, with a load average of 24 to 64. Eight answers of each run were compared with scans, and all were right.

| Trigger | 0.3.0 | Now | Rule |
| --- | --- | --- | --- |
| `ADD COLUMN` | 1,272 of 2,815 refreshes failed; 204 MB downloaded | 0 of 1,009; 0 MB | State names a column by its field ID and type. |
| One ad hoc query of two wide columns | 1,578 of 3,008 failed; 721 MB | 0 of 3,007; 33 MB | A query that is not repeated takes nothing. |
| 2,000 updates a second of old keys | Median 1,417 ms | Median 6 ms, p99 17 ms | A refresh waits only for the files of its times. |
| 150 product panels before 2,000 store panels | A new store panel read 11,671,094 rows | 6,100 | Count values in a bitmap of 2 KiB, not up to 256. |
| [Added workers](warm-handover.md) | The old ones loaded their rows again | They keep them | Each row has its shard. |

Each trigger exercises one rule, so each row is that rule's own gain. No run has measured their cost at 1M events/s.

## Columns

A view's key has field IDs, and a shard owner translates each fragment's columns to its own definition of the table. So the old store serves until the new definition's tails have caught up,
or a request needs a new column. Its successor then shares the segments' data under new column numbers. Field IDs in the segments themselves would have needed a translation at every
read of the archive and of the tails as well. Widening a key or the time column still discards everything, since an old definition reads such entries wrongly.

A column is held as far back as requests have read it, measured from their `now()`. Absolute ranges were rejected: their union over 12 minutes makes a 10 s window as long as the others.
A partition is rewritten once obsolete columns are 15% of it.

A first execution that needs a new column or earlier times scans. If no first execution could load rows, opening dashboards would each scan the window, so three cases count as repeated: a store
without repeated queries, a table's first 5 s of requests in a burst, and four first executions on the same columns within a second. A query that runs twice does add its columns. A lifetime that grows with the
number of requests would remove them sooner, but would also reload the window of a dashboard that refreshes every five minutes. Instead, columns that have been idle for 90 s go when the budget displaces a window.

## Shards

Partitions have a shard column of up to 4 bits a row with 16 shards, and each segment knows its set of shards. A request for some shards filters only the segments that have others, until those are rewritten.
One store for each shard stays [rejected](bugs/unused-segment-stores-evict-window.md).

## Old keys

Reading a window of the log searched every file for previous versions, and all refreshes of the table waited for that. Skipping the files that no view reads would not help beside one all-time panel.
So the files are grouped by age, in steps of a factor of 16 from 11 minutes. The newest class is searched at once. The others are searched in the background if their times are in demand, and only the reads
of those times wait. Beyond 64 pending searches, or without demand, a search is skipped; a request that needs it reads that window again from the tails.

Such a second read used to replace all earlier changes too, which restarted the views that were further behind. It now replaces only the affected sets, if the tails still have them.

## Window lengths

One key had at most 32 views, so 40 window lengths of a panel evicted each other in turn. Only the memory budget limits them now. The search compares the bounds first, which allocates nothing, but it is still linear.
