# Where privileges and row policies apply

A grant covered a whole table and was checked on the finished plan, by its scanned tables. That cannot express a view with its owner's rights,
a column grant or a row policy: the plan no longer says which scan came from which view. The options below were compared by reading the executor, and only the chosen ones were built.

## Reads are checked while binding

The binder asks its lookup for a `ReadAccess` for each table and view. The plan cache already validates an entry by repeating its lookups, so it now repeats these too.

| Option for the plan cache | Outcome |
| --- | --- |
| One plan for each shape, replaced on a mismatch | A manager and an analyst with the same panel would evict each other at each refresh. |
| One plan for each shape and user | 4,000 managers with 20 panels need 80,000 plans, several times the cache. |
| One for each shape and list of `ReadAccess` values | Chosen. `current_user` is a parameter, so all managers under one policy share a plan. |

A hit in the plan cache for a one-table panel took 0.55 to 0.76 µs of CPU time with a lookup that checks nothing, 0.68 to 1.48 µs as `sonmar`, and 0.98 to 1.52 µs as a user with a grant.
That includes the search path; these are the last five of seven alternating rounds of 300,000 calls, on a 32-core Xeon with a load average of 77. The check of the plan's scans, which it replaces, is not in the first figure.
A named prepared statement pays it only when the catalog changes.

Everything below the planner is keyed by a plan with its constants, which include the policy. No cache of results, views or summaries had to change.

A denied column is a marker in a projection, and the plan is refused if a marker survives column pruning. That covers stars, whole rows, `USING` and windows without a check in each
of them. It accepts an unused column of a subquery, which PostgreSQL refuses; the value is never read.

## A policy's subquery runs first

`WHERE card::integer > 0` must not fail on a hidden row, since the message quotes the value. The first guess was a barrier that only the binder's predicate pushdown respects.
It was wrong: the executor pushes predicates again, reorders semi joins and aggregates before joins.

| Option for `store_id IN (SELECT ...)` | Outcome |
| --- | --- |
| A semi join | A condition of the query can move below it. |
| A semi join under `OFFSET 0` | Safe, but the rows are collected on the gateway, and no panel is incremental. `security_barrier` views with joins used it, until [barriers](security-barriers.md) became a plan node. |
| Evaluate the subquery, and filter by its values | Chosen. The policy is the first conjunct on the scan, and the panel is that of one store. It rules out correlated subqueries. |

## Old cuts

A token can be built by hand, so it must grant nothing. Three things in an old cut could have: its policies, its rows of a mapping table, and its text of a view that was
narrowed before it was granted. The first two are taken from the latest state. An outdated text has only the current user's rights, also inside an unchanged view.

## The audit log is a table

Files on each gateway would be lost with it, and a system table would have to merge them. An ordinary table is replicated, has `retention` and takes any query.
It is written in the background, so that a login does not depend on the log's availability; the node's own log has each event at once.

## Schemas are prefixes of names

A schema ID in each table definition would have changed a format that workers, tiering, backups and imports read. A relation outside `public` is instead stored as `SCHEMA.NAME`,
which only the gateway splits. The price is that a schema has no period in its name and cannot be renamed. A temporary table is an ordinary one in a schema of its session,
so it needs no second kind of storage, but its DDL is a barrier like any other. That is why `TEMPORARY` is not granted to every role.
