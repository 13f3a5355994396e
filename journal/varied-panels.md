# Panels that are more than one aggregation

## Problem

Views made a plain aggregation cost what changed. Reading the `varied` grammar against the executor showed five kinds of panel that
still cost their whole window. The shares follow from the grammar's weights.

| Panel | Share | Cost of each refresh |
| --- | --- | --- |
| Join to 100,000 products, five of which change each second | 2.4% | The build rows are part of a view's key, so every refresh was a first execution |
| Join to exchange rates that change each minute | 0.8% | The same, once a minute, also for windows of years |
| Exact distinct count or percentile | 3% | Every (group, value) pair went to the gateway |
| Latest 50 rows | 2% | Every file was planned; on a nullable time column without a window, every row was read |
| Top-N with `HAVING` | 1.2% | Every group went to the gateway |

The host was saturated, so the measure is rows, from `EXPLAIN ANALYZE` in `RefreshCostTest` (60,000 facts). No time was compared.

| Panel | Before | After |
| --- | --- | --- |
| Join, after a change of the dimension | 60,060 fact rows read | 22 |
| Distinct counts; percentiles | 60,057; 5,982 rows sent | At most 9 |
| Latest 50 rows, without a window | 64,000 rows read | At most 5,000 |
| Top 5 with `HAVING` | 22,000 rows sent | At most 500 |

## One entry point: `FragmentRunner.readView`

Aggregating before a join, or finishing a distinct count in one place, is slower for a scan. So the executor asks whether a view has
the rewritten fragment, and otherwise runs its ordinary plan. A query that runs once keeps its plan, and `sonmar.cache = off` is an
independent check. The price is one more call on a first execution, and `EXPLAIN ANALYZE` shows only the ordinary plan's reason for a miss.

## Joins: `DeferredJoin`

- Rejected: applying a dimension's change to the joined view. It needs the window's rows of the changed products, which are not clustered
  by product and may span years.
- Chosen: the view groups by the join key, and the gateway joins its partial states and merges them. Merging states, and not results,
  keeps averages, variances, sketches and floating-point sums exact. After changes of the dimension, a refresh read 22 fact rows; the
  ordinary plan read 60,060.
- `sum(amount - cost * quantity)` reads both sides. Grouping by `amount` too would make nearly a group of each row, so `LinearSum` factors
  numeric sums. Any other aggregate of a dimension's column keeps the join in the view, and restarts with it.
- A join is deferred if its build side has 3,000 to 200,000 rows, or at most 256 that an aggregate reads. The latter leaves a semi-join on
  the sorted keys in the view, so that it still prunes. The limits are estimates, not measurements: in between lie the store lists, which
  rarely change and would multiply the groups.
- 100,000 products plus their tail exceed the size at which a join samples both sides, which can make one store's facts the build side and
  so prevent any view. A table without a time column of up to 200,000 rows is now built without sampling.
- Still not what changed: each refresh transfers and joins one state for each join key in the window (22,000 in the test), and the gateway
  reads the dimension again after each change. A second view over those states, kept beside a copy of the dimension, would remove both.
- The finer groups can exceed a view's limit: 60,000 groups of six aggregates took 25 MB, a test worker's limit. Such a panel scans.

## Distinct counts and percentiles: `ValueSummary`

- Rejected: an aggregate whose state is a set of values. One group's state could be tens of megabytes, which can neither spill nor be partitioned.
- Chosen: the view stays a count of each pair, so deltas, cubes and checkpoints are unchanged. Its owner counts the pairs that appear and
  disappear in each delta, and returns one row for each group. Percentiles sort the pairs at the owner for each refresh.
- A group key whose equal values can differ, such as an unconstrained numeric, needs the least of them, so its pairs are still sent.

## Latest rows: `LatestRows`

- Rejected: reading them from segments. The result needs the row identity and usually the event's ID, two wide columns that every resident
  row would then carry.
- Chosen: a scan from a minimum time, which is twice the age of the last row at the previous execution. If too few rows are that new, it
  is repeated from the last row that it did find, or over a longer span, and then without a bound. It reads all rows of that span, not only
  the selected store's.
- Added later: if the rows span more than a second, the repeat is a view with a group for each row (`RowListView`). A rare filter's scan read minutes of
  events at each refresh. The view omits the row identity, and gives way to the scan if two of the first rows share a time. It still adds the selected
  columns to the segments. Its gain was not timed alone.
- `DESC` puts NULL first, which used to turn pruning off. Now a chunk with a NULL time has no maximum, as a row group already had, and the
  files without a day are opened too.

## `HAVING`

The view's owner takes 4, 16, 64, ... times the limit of its first groups until enough of them pass.

## Group keys of a build side

`PrecomputedKeys` evaluates a key such as `h.holiday_date::text` once for each row of the last inner join's build side, up to 1,024 rows.
It runs on the worker, so view keys and cubes are unaffected. Its gain was not measured.
