# Barriers: a policy runs before the reader's expressions

A row policy was an ordinary filter that the binder put first, and a `security_barrier` view got `OFFSET 0` only if it had a join. Testers, which are models, read hidden
rows through three rewrites: a [derived aggregation](bugs/policy-with-now-reveals-hidden-rows.md), a [cube](bugs/cube-evaluates-query-on-hidden-rows.md) and
[pushdown below a set-returning function](bugs/barrier-view-with-set-function-leaks.md). Each was right for an ordinary predicate. The options were compared by reading the code; only the chosen one was built.

| Option | Outcome |
| --- | --- |
| A test in each rewrite | The next rewrite would leak again. |
| A function around the condition | Rewrites that descend into expressions cross it, and it hides the condition from scan bounds, bit slices and time windows. |
| A field of `Scan` | The write path replaces scans in several places, and each would drop the policy silently. |
| A plan node, which the executor merges into the scan | Chosen. A rewrite that does not know the node stops at it, and a barrier above anything but a filtered scan buffers its rows. |

## Where it is enforced

- `PlanNode.Barrier` is placed by `Barriers`, directly above each filtered scan if the view removes rows nowhere else once its filters are below its `UNION ALL`, and otherwise above the whole view.
- The executor makes its conditions the `RowRestriction` of the pipeline's source. They are not steps, so a rewrite of the steps keeps them.
  `PrunedPipeline`, which creates every fragment, puts them first.
- A marker conjunct ends them in the fragment. It is a part of the keys of views and cubes, and folds to true before any row is read.
- A **leakproof** expression only reads and compares columns and constants. Only such expressions may run before the restriction, as scan bounds already did.
  Two mechanisms use that: a mirror under a policy with `now()`, which `PrunedPipeline` checks, and a cube that tenants share.

A view's key omits conditions on the time column. Two roles whose policies differed only in those, by less than 30 s, shared a view and its mirror, whose old versions a panel's
conditions read. Such a barrier now has an identity in the marker: a digest of its expressions before `now()` is folded, and their parameters.
An offset from the current time was the first idea, but it changes at each refresh for `extract(epoch FROM now())`. Its views are not stepped early, since a predicted window may pass the policy's.

The first design trusted the policy's own expressions on hidden rows, so that `created + interval '30 days' > now()` stayed incremental. That needs a second rule for nested barriers, because a reader
can create a barrier view above a policy. No expression is trusted now.

## Counts

Making counts independent of hidden rows would mean giving up file pruning, key lookups and clustered segments for these readers: `rows read` for `secret = 5` is the answer to a question about hidden rows.
A query with a barrier reports no counts instead. Its duration, its join order and whether it exceeds `query.user-max-scan-size` can still depend on which files a comparison skips, as in PostgreSQL.

## Cost

| Panel | Before | Now |
| --- | --- | --- |
| Under a policy without `now()`, or with `now()` only beside the time column | Incremental | The same, except for early steps under a policy on the time column |
| Under `expires > now()`, of one table, with only columns and their comparisons | Incremental | The same |
| Any other under such a policy | Incremental | Computed at each refresh |
| A first execution over long history, with computed filters, keys or arguments | A cube for all tenants | A cube for each tenant, and the history on disk from 32 shapes on. No cube under a policy on the time column. |
| Over a barrier view with `HAVING`, `DISTINCT ON` or a set-returning function | Its filters reached the scan | The view is computed whole. Its own aggregation is still incremental. |

Measured on 1M rows, with 100 inserted before each refresh: the median of 60 executions in ms, in three alternating rounds, on a 32-core machine that others kept at a load average of 50 to 130. Only the third row differs by more than the rounds do.

| Query | 0.4.0 | Now |
| --- | --- | --- |
| `sum(amount * 2)` by store, under `tenant = current_user` | 14.4, 10.9, 10.1 | 13.5, 12.1, 10.5 |
| `sum(amount)` by store, under `expires > now()` | 10.5, 8.4, 8.0 | 11.4, 9.8, 9.4 |
| `sum(amount * 2)` by store, under `expires > now()`. Its cost now grows with the window. | 9.9, 6.1, 8.5 | 14.4, 19.6, 16.5 |
| An uncached scan with `lower(body) = 'body3'`, which no longer reads [unused dictionary entries](bugs/dictionary-entry-reveals-hidden-value.md) | 13.6, 13.1, 8.4 | 14.4, 12.8, 11.5 |
