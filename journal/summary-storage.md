# Storing summaries

## Problem

A summary must cover exactly its snapshot's rows, through late rows, imports, retention and crashes, and must neither stop tiering nor make a commit's cost follow the table's age.
[Reading them](summary-reads.md) is a separate decision. The counts below are arithmetic for 40,000 cells a minute and 2.7M rows a second.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the files are listed | One index that the snapshot names | A hidden Iceberg table for each summary and grain: four more objects for each in every commit, and several pointers to change at once |
| Grains | Each round writes the minute, the hour and the day. | Only the finest, with compaction making the others. A coarse file then records its last round, and a reader adds the later ones. That saves small files, but makes every read depend on the order of commits. |
| The index over six years | Files of the last 8 days are in the index. Older ones are rewritten once, and move to pages of 1,024. | One list, which the first version had. With merges bounded by memory, a summary gains about 600 files a day, and was dropped at 20,000. Pages alone would have been 5,000 entries; with files of up to 2M cells they are about 100. |
| Merging | By time, with one cursor for each file, so memory holds a few buckets | A hash table of all inputs, which bounds a file at about 100,000 cells. Slices of time, which decode a late file's row group again for each slice. |
| Late rows | Small files merge like data files. A period is rewritten when more than 24 of its files overlap. | Size tiers alone: late cells spread over a day rarely meet, so a read would open every late file of its day. Tiers of sorted runs over all time, whose largest merge takes hours and is lost in a crash. |
| Imports and retention | Their commit marks whole days as changed, and tiering backfills those. | Cells computed by the importer, which would need the executor and every definition |
| Backfill against concurrent commits | The commit adds the files that the head has gained, and is refused if a scanned file is gone. | Tracking rounds and content versions. Files are immutable, so comparing two sets covers imports, retention and `TRUNCATE` in one rule. It repeats a step after a compaction of its rows. |
| A materialized view | A view with a declaration, derived from the fragment that the executor builds for it | A stored result, which is stale between refreshes. A second analysis of the plan, which could accept a view that the rewrite then does not match. |

## Wrong guesses

- **Only work under the table's write lock may write objects,** because a sweep takes that lock to know that the lease's writes are decided. Rewriting a day's 57M cells would then have held up rounds.
  A second lock, which only summaries and the sweep take, gives the same guarantee.
- **A round must fail if the index has changed.** Each commit of an import marks further days, so a long import would have made rounds start over. A round now keeps the head's changed days,
  and fails only if the summaries themselves differ.
- **Doubling finds a backfill step.** Behind a gap it jumps into dense history, and the step can have half of all rows. The search now bisects.
- **A table of cells that overflows is an error.** That suits a summary chosen by a sample, but a declared one has any size. The table now flushes, since cells with equal keys add up.

## Open

- A keyed round reads its files back to compute their cells. An append-only one [no longer does](tiering-catch-up.md), and each node computes those of its own part.
- A backfill runs on the node of the table's task, and not on the scan pool.
- There is no 10-second grain.
