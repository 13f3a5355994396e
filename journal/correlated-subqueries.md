# Correlated subqueries

## Problem

A scan is a round trip to workers, so running a subquery once for each outer row, as PostgreSQL can, costs milliseconds a row.
Rewriting it as a join must keep SQL's NULL rules, the zero of an empty `count`, and errors that a `CASE` guards.

## Options

| Option | Verdict |
| --- | --- |
| Calcite's decorrelator | Not built. It needs to see equalities, and Calcite saw only opaque calls. |
| Run for each outer row | Kept as the fallback, once for each distinct value: for recursion, a correlated `LIMIT` count, and a top-N over a table with at most 256 values, where workers return only the first rows. |
| Flatten to a join | Used when only the topmost filters and projections are correlated (`SubqueryFlattener`). |
| Join the distinct outer values into the subquery | Chosen for the rest (`Decorrelator`, after Neumann and Kemper). The values are evaluated first, so they also prune the subquery's scans. The outer input is read twice. |

That left Calcite with predicate pushdown, which the executor already had for the plans that it derives, and column pruning, which
is under 200 lines. It was removed, and with it 2.5 s of class loading at a gateway's start.

## Wrong guesses

- Subqueries were first joined unconditionally, so one in an unselected `CASE` branch raised its error. Each now has a guard.
- `NOT IN` reads its subquery twice, for matches and for NULLs, so nesting is exponential: 8 levels over 20 rows took 10.3 s.
  With equal aggregations shared it took 1.3 s (one run each, on a loaded machine).
- Inlining a `WITH` query seemed safe because `random()` hashes a row identity. But a filter pushed into one reference renumbered
  its groups, and two references disagreed. Nothing is now pushed below `random()`, and no window or subquery is pruned there.
