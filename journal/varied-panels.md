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

## Why the cold start does not end

At 1M changes/s and 2,400 queries/s on 32 Xeon cores, 94% of the first 360,000 panels failed, and the workers used 23 cores throughout.

### Method

A build with a temporary log of each delta, outcome, load and eviction ran on 9 cores of a busy machine, at 150,000 changes/s with `--heap 12GiB` and no analysts. That leaves each worker 680 MB for states.
A harness, which was not kept, planned an eighth to a half of the panels over `events` from their SQL, and ran them through `DeltaScans` and a merge into the view, over 3 to 15 s of rows at 900,000 events/s.
Its figures are one thread's CPU time, the best of 3 to 10 passes. Each pair ran at the same time, at load averages of 90 to 200.

### Roofline

The 19,000 panels select as many rows as about 700 company-wide ones, by the grammar's weights. Scaled from the harness, one pass over the rows of a second takes 2.4 to 3.0 cores. So the steps at both edges need 5 to 6 cores,
and the first executions over windows of about 450 s need 1,100 to 1,350 core-seconds, before any history. That is over a minute of all spare cores after the loads. No kernel is more than a fifth:

| Panels | Share of the scans, two seeds | ns a selected row |
| --- | --- | --- |
| By product or customer | 26 and 33% | 15 to 107; about 145 with an extremum or a variance |
| One store or a few | 17 and 16% | 33 to 36 |
| Quotients | 20 and 7% | 21 |
| A threshold on a product of columns | 8 and 14% | 6 to 11 |
| Counts and sums on cells | 12 and 5% | |
| Floats, extrema, sketches, joins to the stores | 17 and 24% | 5 to 20 |

Three kinds of waste came on top:

- **Scans were 14% of the workers' time.** A first execution over history that selected no store or region scanned the archive, and its first refresh read the same rows again from segments.
- **Views were evicted before their first refresh.** The states by product and by customer exceeded the budget. [The packer](packed-states.md#what-must-fit) left three quarters of it unpacked, and a full budget evicted every new view first.
- **Half of the window was loaded twice,** because some views of the latest rows need the event's ID, which no other panel reads. That remains.

We had suspected canceled starts too. They were under 1% of the scans' time.

### Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A live window's first execution reads the history on disk, if panels need its columns and times | Share of scans in the workers' time, seeds 4101 and 5202 | 13.9 and 14.5% | 0.4 and 0.5% |
| [Packing until all states fit, and a share for new views](packed-states.md#what-must-fit) | Views evicted in 145 s, at 1,000 queries/s | 3,057 (2,026 MB) | 32 (322 MB) |
| `KeyRange`: a dense integer key is its own group number | 61 views by product: scans of 3 s; of 15 s; the latter's states | 658 ms; 2,914 ms; 330 MB | 577 ms; 2,102 ms; 238 MB |
| `StateWriter`, larger flushes, and no copy of object states | 9 wide views by product with an extremum or a variance | 899 ms | 488 ms |
| `ProductPredicate`, with the true cost of a cell's squares | 65 views with a threshold on a product | 337 ms | 258 ms |
| One index for a category and a sparse integer | 6 distinct counts by a category: scans; states | 1,351 ms; 409 MB | 1,041 ms; 300 MB |
| A packed view keeps its mirror's cursor | Not timed. A test counts the groups that are sent. | All groups | The changed ones |

The first two rows compare builds that also differ in the reads of short runs and in rollups, which change neither measure's cause. The `KeyRange` row has a seed that was not used for tuning. On another such seed, the three rows below it were 1,185 to 771 ms, 274 to 163 ms,
and, **worse in time,** 173 to 235 ms with 122 to 71 MB. The last had three views with a seventh of the rows, for which replacing the index probably does not pay. It stays for its memory.

### On real processes

Commit d16478f5 against a later main, which also has the day's other changes to segments and loads. Each is one run on 9 shared Xeon cores with `--fill import --scale 0.003 --heap 12GiB --analysts 0`; load averages of 90 to 200
took a varying part of those cores. All 168 checked answers were right. The highest sustained rate was not searched for.

| Changes/s, queries/s, seed | Failed panels, before | After | In the last 25 s, before | After | Workers' cores then, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000, 500, 6303 | 5,720 | 5,575 | p99 102 ms | p99 136 ms | 2.75 | 2.34 |
| 150,000, 500, 5202 | 37,747 | 22,922 | 590 failed | 51 failed; p99 24 s | 4.16 | 3.57 |
| 150,000, 1,000, 4101 (used for tuning) | 93,129 | 83,407 | 11,765 failed | 8,799 failed | Saturated | Saturated |

In the first row, the p99 stayed within 500 ms from 45 s on, instead of 55 s. The second lacks the changes to object states and to pairs, and the third also the product thresholds and the cursors.

### What failed

- **Direct keys gain far less than the expected factor of three.** The index was only one of three accesses that miss the cache, and a step's table is cleared and listed whole. Distinct customers gain nothing below 300,000 groups.
- **Encoded object states** (the commit "Keep the small object states of a view's many groups encoded") took nine views from 170 to 97 MB, but their merges from 366 to 592 ms. Removed.
- **Product thresholds on slices first lost time.** Cells then served variances, whose cost was estimated at a third of the true one: 27 ns a row against 7 on rows.

### What stands in the way

- The first executions alone exceed the 30 s of a panel's timeout, and the widest ones wait longest.
- Collections were 23 to 27% of the workers' time with 3 GB heaps, with full collections of 0.8 s at a live size of 1.6 GB; before, 16 to 22%. We suspect arrays of over half a region. At the default size they were 14%.
- A quotient is not linear, and costs 21 ns a row. The cell of a divisor with few values would need the count of each remainder.
- A join to the products keeps a state for each product on the worker, and a mirror of it on the gateway, which refuses those that do not fit a quarter of its heap.
