# Derived aggregations

## Problem

A view aggregates one table. Of 29 panels that a retailer's analyst would write, 9 were more than that, and 8 of those read their whole window or a whole table at
each refresh: the latest row of each store, joins to products or orders that change, sessions without a purchase, overdue items, sessions by inactivity, and lists.
The ninth, a mean basket, sent 241,000 groups to the gateway for three rows.

## Options

| Option | Verdict |
| --- | --- |
| A rewrite into one view for each shape, such as a semi-join as two filtered counts | Not built. It covers only self-joins, and the outer aggregation still receives every group. |
| Operators on the view's owner, beside the groups | Not built. A join needs two views on one worker at one cut, so placement, checkpoints, seeds and failover would all need a second kind of view. |
| A copy of each input for each panel on the gateway | Not built. 300 panels that join 100,000 products would hold 300 copies of them. |
| **Views send their changed groups; the gateway keeps shared, versioned mirrors and evaluates affected partitions twice** | Built. Inputs are ordinary views, the ordinary executor evaluates the operators, and a lost mirror costs one full transfer. |

The last has one rule for joins, windows and nested aggregates: if every operator works within the partitions of some key, the change of the result is the result
for the affected partitions now, less that for the same partitions before. Its costs are gateway memory, and that a partition is evaluated whole.

Top rows do not fit that rule, because a partition such as a store is the whole window. They are a counted aggregate like the extremum: the best rows in an order-preserving
encoding, and a count of the others.

## Decisions within it

- **Ties are ordered by value.** A scan broke ties by time and row identity, which segments do not have. The latest-rows view scans when it meets a tie, but with
  timestamps in whole seconds that is every refresh. Both paths now sort by the values, and by a discriminator for 0 and -0, or 1.0 and 1.00.
- **Rows with a count.** An expression of both join sides, such as `avg(p.cost)`, must count once for each row of the view's group. Repeating the rows costs the window.
  Doubling the state for each bit of the count is exact for every aggregate. Linear `numeric` sums are still factored, which saves a group for each amount.
- **A small, stable filtered dimension stays a build side,** because it prunes the scan. Its rows come from the mirror. After two changes within two minutes it is joined on the gateway.
- **The current time is recognized after folding,** by its fraction of a second or by being within a minute of the cut. A wrong guess changes only the cost.

## Measurements

[The retail workload](../docs/performance.md#the-retail-workload) has the method, and each class in the first and the last row. Each row is one run, and includes the other changes
of its time, so the rows do not isolate this design.

| Version | p50, ms | p99, ms | Failed of 1,832 | Worker CPU for a query, ms | Gateway CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 92 | 29,721 | 14 | 84 | 7.6 |
| Mirrors, none admitted while the cache is full | 17 | 304 | 0 | 22 | 7.4 |
| Admission by size | 11 | 222 | 0 | 9.7 | 6.2 |

Two classes miss 150 ms. The slowest panels are `lag` and the join of events to orders, by customer, over a district. Customers follow a Zipf law, so the
partitions that change probably hold a large part of the rows; that was not profiled. Ranks of groups, `NOT IN` and the extrema of ages are not in the workload.

## What went wrong

- The first version lost changes after a view dropped its empty groups. It assumed that a table numbers new groups in row order, which is untrue while only the
  first key is indexed. The comparison with scans found a count of 2,670 for 2,672.
- A query asked for the same view twice, for the mirror and then in its fallback. The worker took that for a repetition, so a query that ran once got a view.
- `EXPLAIN ANALYZE` prepares a plan twice, and added the discriminators twice, so it explained another view than the query had.
- With plain LRU eviction, 70 test panels over 80,000 rows displaced each other, and each refresh transferred and indexed all groups. Refusing every new mirror
  once the cache was full then let a few large ones starve the small ones. Admission is now by size.
- The order by value at first applied to a correlated `LIMIT` only once it was decorrelated. A statement that was replayed for a few keys then chose other rows, and failed with `40001`.
  A subquery now gets its order with the enclosing query, before that choice.
- `max(t)` scanned for good after more than 32 of the newest rows were deleted. The segments hold both the rows and their removals, so even a new state had forgotten
  the runner-up. Such a start now takes its seed from a scan.

## Not done

- **A joined table of more than 2 million rows without a filter.** It needs a mirror of only the driver's keys: lookups for new keys, and the table's changes without a view.
- **`lag` in a large partition** evaluates all of it. An index in the window's order would limit that to the neighbors of a change.
- **The oldest rows of a sliding window,** and `min(t)`, forget their successors at each step. Time slices would multiply the state by 64 or more.
- **`LATERAL ... LIMIT` whose outer keys change.** Those keys are a build side of the view. Ranking all keys instead would lose the pruning of a selective outer query.
- **`avg(now() - t)`** keeps days apart from hours, so it is not linear in `t`, and needs a group for each time.
