# SQL planning

## Problem

Results must be PostgreSQL's, and 2,400 queries a second arrive as text whose literals change on every refresh. An earlier
experiment found that Calcite's parser binds `::` wrongly, that its runtime rounds, overflows and averages differently from
PostgreSQL, and that its full pipeline takes 1.0 to 1.4 ms a query: about 3 cores at that rate.

## Parser and binder

| Option | Verdict |
| --- | --- |
| Calcite's Babel parser | Misreads `a / b::float8`; cannot parse `AT TIME ZONE` or `interval '10 minutes'`. |
| JSqlParser | 150 µs a query, and another precedence for `\|\|` and `^`. |
| Own parser and binder | Chosen. Types, labels and SQLSTATEs follow PostgreSQL, and tests compare them with a real server. |

## What Calcite sees

Calcite was later removed; see [correlated-subqueries.md](correlated-subqueries.md). This entry describes the first design.

The binder builds Calcite operators, but each expression is one opaque call over the columns that it reads, and every
column has the type `ANY`. Calcite can therefore move predicates and prune columns, and cannot do anything else. The
alternative, an operator table and a type system that mirror PostgreSQL's, was not built: every simplification in
`RexSimplify` would have to be audited, on every upgrade.

The cost is that Calcite cannot reason about NULLs or equalities, so it neither turns outer joins into inner ones nor infers
transitive predicates. Join ordering and decorrelation will need `=` and `IS NULL` as Calcite's own operators, and a
`Correlate` where `RowSource` now joins a subquery. `Environment` already resolves outer references, in order to refuse them.

Aggregate arguments stay inside the opaque aggregate. Calcite's usual form projects them first, which would evaluate
`sum(1 / x) FILTER (WHERE x <> 0)` on the rows that the filter excludes.

## Plan cache

| Option | Verdict |
| --- | --- |
| Key on the text | Moving timestamps miss every time. |
| Replace literals in the lexer, and skip the parser on a hit | Saves part of about 12 µs, but the lexer cannot tell an ordinal or a type modifier from a value. |
| Parse always, and let the parser decide | Chosen. |

The binder gets a parameter in place of each literal, so a plan cannot depend on a value by accident. The key has each
literal's type (integer width, numeric precision and scale) and says which literals are equal, because `SELECT
date_trunc('hour', t) ... GROUP BY date_trunc('hour', t)` is valid only if both are. A store ID that happens to equal another
literal costs one more cache entry. An entry is used only if the tables that it read have equal definitions.

## Measurements

One thread of a shared 32-core machine with a load average of about 40, JDK 25, a plain timing loop; ranges span three warm rounds.
The query has a join, two aggregates, `GROUP BY`, `ORDER BY`, `LIMIT` and five literals.

| Step | Time |
| --- | --- |
| Parse and cache hit | 10 to 13 µs (17 µs in the first round) |
| Parse and cache miss | 0.54 to 0.65 ms (4.4 ms in the first round) |
| Parse and bind an `INSERT` of 7 columns: 10,000 rows; 100,000 rows | 28 to 55 ms (144 ms the first time); 200 to 400 ms |
| Loading Calcite, once, in `Planner`'s constructor | 2.5 s |
| Miss on a `UNION ALL` of 1,000 scans; on a join of 60 tables | 1.2 s; 0.12 s |

At 2,400 queries a second the cache cuts planning from about 1.4 cores to 0.03.

## Wrong guesses

- Limits on nesting were expected to bound planning time. They did not: an `ORDER BY` of 50,000 expressions took 69 s, and
  20,000 conjuncts over a join took 2.1 s inside Calcite's rules. Both are quadratic, and both now have a limit.
- Calcite's column pruning fails an assertion on a projection without columns (`SELECT FROM t`), so such a projection gets a
  constant column.
- The binder first carried a row identity through every subquery for `random()`. The executor already has one for its
  canonical order, so the binder now gives only a call site, and a statement with `random()` skips predicate pushdown.
- `INSERT` is not cached, but a `WITH` clause before it is parsed before that is known. Its literals became parameters that
  nothing bound; the comparison with PostgreSQL found it.
