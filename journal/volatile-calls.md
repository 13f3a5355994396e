# Volatile calls

## Problem

A rerun at a cut must return the same rows, so `random()` is a hash of the cut, the call and the row. The row was the executor's order key.
That key changes with almost any rewrite, so each rewrite needed an exception: no pushdown below a call, no pruning beside one, no join reordering in
a query that has one, numbered groups, a second kind of join. Writes needed a second mechanism, because a replay has other order keys than a scan.
Twelve bug files came from a missing exception, and four wrong answers were still open. One attempt to fix them (15b69914) made a `DELETE` remove the wrong rows.

## Options

| Option | Verdict |
| --- | --- |
| More exceptions | Rejected. It is what 15b69914 did. |
| A stateful generator, with each call materialized once | Not built. A rerun, a retried fragment and a replay would each have to store the values. |
| A projection operator that no rewrite crosses, over the executor's order keys | Not built. The keys below it still depend on the join's strategy and on the outer rows that run together. |
| Identities as columns of the plan | Chosen. Writes already did this for their target. |

## Design

The binder creates `Expression.Volatile` with a call site. Before any optimization, `VolatileCallBinder` replaces it by a hash of the site and of columns that
identify the row: a primary key or the hidden row identity, the group keys, both sides of a join, the branch of a union, or a row's index. From then on it is an ordinary
deterministic expression. The optimizer, the executor and the write path need to know nothing about it, except that a write adds its nonce.

Three rules remain in the binder:

- **Outer rows** (`CallSites`). A call in a correlated subquery reads a hash of the outer row as one more outer reference. So decorrelation and evaluation
  for each row agree, as do two copies of the subquery.
- **One column** (`RowSource.projectCalls`). A call that several operators read is projected before the first one.
- **Keys** (`VolatileKeys`). An expression that repeats the text of a key is that key.

`pg_sleep` and the session functions have side effects, and no value that varies. They keep the trait that stops the optimizer from folding or moving them.
No statement needed `0A000`, and `random()` in `ON CONFLICT`, which had it, now works.

## Which parts of a subquery draw again

PostgreSQL's answer depends on its plan. These are from PostgreSQL 15, with 1,000 outer rows:

| Subquery | Draws |
| --- | --- |
| `LATERAL (VALUES (random()), (n))`, or a `UNION ALL` with one correlated operand | For each row |
| `IN` or `NOT IN (SELECT ... FROM (sample) s WHERE s.g = t.g)` | For each row |
| `EXISTS (SELECT FROM (sample) s WHERE s.n = t.n)`, also below `OR` or with `LIMIT` | Once |
| `LATERAL (SELECT r FROM (SELECT random() r) s WHERE n > 0)`, also in a left join | Once |
| `TABLESAMPLE` in a correlated scalar subquery | Once |
| `LATERAL (SELECT ... FROM (SELECT ..., random() r FROM u) s WHERE s.g = t.g ORDER BY r LIMIT 1)` | 10 results for the 10 values of `g` |

The rule in [the manual](../docs/sql.md#differences-from-postgresql) gives all but the last, where Sonmar draws for each row. 15b69914 lacked the exception for joins.

**A wrong guess:** an expected-failure test required a draw for each row from the fourth form. PostgreSQL draws once, so the test now requires that.

## Cost and gain

A call reads its identity columns, so a scan may read a text key that the query does not name. A correlated `IN` over a sorted sample now sorts it for each outer row.
In return, queries with `random()` get join reordering, pushdown and windows on the workers.
At a token from before the change, `random()` has other values over a keyed table, a join, groups, a union or a correlated subquery.
The first version also changed the hash itself, which `StoredClusterTest` noticed.
Over an append-only table and over a series it is unchanged, as one query at a saved cut showed after an upgrade from 0.3.0.

These times are only indicative: three runs of 0.3.0 and then three of this change, not alternating, on a busy 32-core machine with 4 GiB of heaps. Each first run was cold.

| Query | 0.3.0, ms | After, ms |
| --- | --- | --- |
| `WHERE random() < 0.5`, 1M append-only rows | 73, 50, 40 | 97, 66, 62 |
| The same, 500,000 keyed rows | 61, 34, 32 | 107, 36, 24 |
| The same, over a join of both | 1,516, 382, 374 | 1,186, 155, 97 |
| `ORDER BY random() LIMIT 100`, 1M rows | 182, 82, 84 | 199, 111, 37 |
| `LATERAL (VALUES (random()), (n))`, 100,000 rows | 1,128, 340, 287 (one draw) | 563, 220, 139 |
