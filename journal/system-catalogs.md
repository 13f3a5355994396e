# System catalogs

## Problem

Clients find tables with joins, subqueries and about 50 information functions over `pg_catalog`, in SQL that changes with their
version. Plans are cached, and expressions may run on workers, which have no catalog.

## Decisions

**Catalogs are tables whose rows the gateway puts into the plan.** Matching the clients' statement texts was rejected unbuilt: it
breaks with each client release.

**Functions such as `obj_description` and the `regclass` casts are inlined SQL over maps that are bound as parameters.**

| Option | Fault |
| --- | --- |
| Resolve names while binding | A cached plan keeps an old OID, and an argument may be a column |
| A subquery over the catalog tables | Not allowed in every clause |
| A catalog in the evaluation context | Every fragment would carry it, and cache keys would miss it |
| A map as a parameter | Chosen. A statement that calls no such function pays nothing. |

**A column is one array constant, and only needed columns are computed.** With 500 tables of 20 columns, computing the rows was
27% of the gateway's CPU samples during psql's `\d`. The table gives medians of three, in ms of wall time, on a shared 32-core
AMD EPYC with a load average of 90 to 200, so only large ratios mean anything.

| Statement | All columns | Needed columns | PostgreSQL |
| --- | --- | --- | --- |
| One table's rows of `information_schema.columns` | 377 | 63 | 9 |
| All columns with keys and comments, as Metabase asks | 793 | 365 | 103 |
| psql's `\d` of one table | 450 | 577 | 80 |
| SQLAlchemy reflects all tables | 2,045 | 2,853 | 758 |

The last two showed no gain. Pushing the table's name or OID into the row source, or caching rows by catalog version, was not tried.

## Wrong guesses

- `int2vector` as an ordinary array made `indkey[0]` NULL. It now starts at 0.
- PostgreSQL's default `search_path` starts with `"$user"`. Grafana's query would then list `sonmar.nodes` without its schema.
- `to_json(row)` over an outer join exposed a fault in the executor: it folded expressions over the NULL side before any row had
  one, so `1 / coalesce(x, 0)` failed although every row matched. Such errors are now raised only for a row.
- Spilling was thought to bound a result's memory. A 500 MB result of 1 KB rows ended a gateway with a 256 MiB heap, because
  the merge held 16 batches of 8,192 rows outside the budget. The batches of a run are now bounded by size.
