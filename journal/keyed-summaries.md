# Summaries of keyed tables

## Problem

An all-time panel over a keyed table whose rows no worker can hold scanned the table for each new literal. Cells could only gain rows, whereas a round also supersedes and deletes archived ones.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How a removed row is stored | As an ordinary state, in a cell with one more key. Merging and compaction are unchanged, and a view already subtracts states. | Negative states. A sum whose count is zero is stored as NULL, so an update of an amount alone would vanish, and every accumulator would need a signed form. |
| Where the removed rows come from | The difference of each file's deletion vectors, which the round already has | The log, which lacks previous versions |
| A backfill beside rounds | It matches files by path, and subtracts the rows that were deleted meanwhile. | Refusing the step, as for an erasure: under steady updates nearly every step would be repeated. |
| The log beyond the snapshot | A view's ordinary step, which looks previous versions up | A scan on the gateway's path, which hides superseded rows but cannot return them |
| Growth | The summary is built again at twice the table's rows. | Cancelling added against removed cells in pages, which would rewrite old pages in every round |
| Who gets one | Only a materialized view | Choosing from the workload, for the cost below |

## Measurements

One run on 8 EPYC cores, with 32M rows, 2,003 stores and five statuses: a store's first execution took 12 to 19 ms, against 35 to 56 ms for a scan of cached columns.
A round with 320,000 uniform updates took 2.7 to 3.1 s, against 1.5 to 2.8 s. The backfill took 16 s. Nothing larger was run, nor anything under a dashboard load.

## What stands in the way

A round decodes the summary's columns in each row group that it deletes from, so uniform updates make it read the whole table. At the measured second for 32M rows, a billion keys would add about 30 s to a round of 30 s.
That is the size at which the summary matters most. The tiering nodes would need copies of those columns with access by row, as workers have, or the log would have to carry previous versions.

A corrupt cell file was reported only by the gateway's read, which a keyed table does not use. [Workers now report it too](bugs/keyed-summary-damage-is-not-reported.md).
