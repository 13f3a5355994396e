# The scope of a cut hint

## Problem

A hint anywhere in a statement selected the cut of all of it. `SELECT (SELECT /*+ cut('old') */ count(*) FROM e), (SELECT count(*) FROM e)`
showed no change, and `/*+ cuts('old') */` or a hint on `EXECUTE` read live data.

## Options

| Option | Outcome |
| --- | --- |
| A cut for each subquery | Not built. A statement has one catalog version and one token, on which reruns and the cache depend. |
| Accept a hint only before the statement or after its first `SELECT` | Refuses `SELECT * FROM (<hinted query>) t LIMIT 1000`, which is how BI tools send a user's query. |
| A hint applies to its `SELECT`, and must reach every relation and every function of the cut | Chosen. The parser finds the uncovered text, and the binder checks it. Such a statement bypasses the plan cache; one whose hint covers all of it does not. |

## The first operand of a union

`SELECT /*+ cut(...) */ ... UNION ALL SELECT ...` is ambiguous. The first plan was to refuse it, but that is the usual way to rerun
a query, and four of the promise tests use it. So the hint extends over a `UNION`, unless an operand repeats the first one's `FROM` and
`WHERE`, as a comparison of two cuts does. It never extends over `EXCEPT` or `INTERSECT`. A comparison whose operands differ in
spelling, for example in an alias, still reads one cut.
