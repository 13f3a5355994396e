# Reading summaries

## Problem

A cube or a segment is built from raw rows, again after each restart. At the peak rate the holiday query has up to 780 billion of them. A summary stores the aggregate states in the
snapshot, and this entry is about how a query uses them. The options in the table were decided by arithmetic.
[Dense history](dense-history.md) has the measurements, and what they changed.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How cells are scanned | As the files of an append-only table, so that pruning, the column cache, retries and receipts apply unchanged. The one new operator merges states instead of adding rows. | A reader of its own would repeat all of those. Sending cells to the gateway would move millions of them. |
| The rewrite | `CubePlanner`, in a mode whose dimensions are plain columns and whose filters all stay in the remainder | A second planner, with the same lowering of joins, `FILTER` and `CASE` |
| Which buckets a time expression allows | `TimeGranules` proves it constant within a minute. It is then evaluated at each minute, and a bucket in which its value changes is replaced by shorter ones. | Rules for each function, zone and bucket length. Kathmandu's offset and Lord Howe's transitions would each need one. |
| Excluding covered rows from the raw scan | A filter that is a binary search over the ranges, which are one constant | Scan bounds alone: they permit skipping a row, and do not require it. |
| A view's first state | The owner scans the cells, as a state at the snapshot's positions, and takes an ordinary step | A seed from the gateway, which reads up to a minute of edge and the whole tail for each view: 200M rows at the peak rate. It remains the fallback when the segments do not reach back to the snapshot. |
| A view with `min` or `max` | A cell's extremum becomes a counted state that knows one copy of it, and counts the cell's other values together. Once that copy has left the window, the view starts again. | Storing the counted state, which has up to 64 values for each cell. Reading the cells, the edge and the tail at each refresh, which the first version did, and which remains for text and wide decimals. |
| Computed arguments | A stored tree of exact arithmetic that cannot fail. A sum whose values differ in scale is stored in the view's counted form, from which the plain one follows. | Storing the plain form too. The counted sum rescales its values, so its first columns are not the plain state. Rewriting `sum(x * 1.07)` over `sum(x)`, which covers constants only. |
| What a query demands | Its hours, and the next hour of each range | Whole days, which are 12 times the backfill for the holiday query |

Evaluating a step costs 525,600 values for each year of the query's times, on the gateway. So a query with one uses summaries only from 12 years ago to a year ahead.

## Wrong guesses

- **Every aggregation that reaches a view has partial states.** One with an exact percentile has none, and planning it failed the query. The random panels found that; the functions are now checked first.
- **A first execution is a scan.** Four queries of the same times within a second start views, so a test of the gateway's path needs an aggregate that no view can start with.
- **The comparisons with scans check every digit.** A mutation that omitted the conversion of a counted sum's scale passed them, because each group had values of every scale. `eachGroupKeepsTheScaleOfItsOwnValues` fails with it.
  Two attempts with a `CASE` on a dimension did not. A mutation of the stored encoding fails `StoredStateTest`.

## Open

- Plain `EXPLAIN` lists a table's summaries, but not the one that the query would use, because it does not plan fragments.
- No sketch is stored, and no step shorter than a minute can use cells.
