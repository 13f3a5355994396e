# Stored types, stock tools and cuts by time

## Stored types

| Option for arrays and `interval` | Result |
| --- | --- |
| Iceberg lists and structs | Best for other engines. The Parquet writer, the column cache and the reader have no nested columns. Not built. |
| Chosen: strings, like plain `numeric` | Exact, and only the conversion at the archive's boundary is new. Each scan parses them, and no condition prunes. |

An interval is not stored in PostgreSQL's syntax, so that no stored value depends on the range of that parser. The limit on a row's size counted 64 bytes for any boxed value; it now counts an array's elements.

`char(n)` remains unsupported. Stored without its padding, it would compare and index as text does, but `LIKE`, `max`, `coalesce` and `concat` would silently differ from PostgreSQL.
Stored with it, it needs a type of its own with a sort key, as `jsonb` has, at about 40 files that name `varchar`.

## What the tools needed

Replaying PostgreSQL's statement log of one `pg_dump` listed nearly all gaps at once. It could not show these:

- `pg_dump` removes the last character of a view's definition, which it takes for a semicolon.
- It dumps every schema that no extension contains, so `sonmar` is now a built-in extension.
- It refuses a gap in column numbers. The first test had no dropped column, and passed.

ADBC needed only `typreceive <> 0` and PostgreSQL's names of those functions. `postgres_fdw` already worked. dbt's adapter could not be installed, so its statements were written
from its macros; they lacked `pg_rewrite`, `pg_depend`, `role_table_grants` and `UNLOGGED`.

A misconfigured stand-in showed that the token service's status 404 became "the object does not exist", which callers act on. A failure to get credentials now has no status.

## A cut by time

A commit record has no time, so the log cannot answer this. Adding one is the right design: every gateway would agree, also after a restart. It changes the log's format, and needs an index of trimmed records.
Without periodic cuts, an idle gateway's latest cut can lack an acknowledged write for any length of time. So each gateway samples once a second, keeps the cuts of its last 256 statements, and refuses a gap of more than five samples.
Only `SET` takes a time, and turns it into a token, because a hint would give other rows on another gateway.

## Times

Medians of three in ms, and of 20 for one row, on the busy machine of [returning-and-merge](returning-and-merge.md#times). Avro, checksums and sampling were not timed.

| Operation | Sonmar | PostgreSQL |
| --- | --- | --- |
| Insert 100,000 rows with an array, an interval and a plain `numeric` | 439, 506 | 131 |
| Aggregate 300,000 of them from the archive, uncached | 580, 1,011 | 56 |
| `COPY TO` in Parquet, one row | 4, 4 | |
| `COPY TO` in Parquet, 1M rows of two integers | 314, 474 | |
| The same in CSV | 276, 423 | 233 |
| `pg_dump --schema-only` of about 15 relations | 436 | 126 |
| `pg_dump` with their 2.5M rows | 2,874 | 729 |
| Polars reads 1M rows through ADBC | 324 | 245 |
