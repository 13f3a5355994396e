# Importing a file again

## Problem

The import ledger identified a file by its digest alone. A corrected file was loaded beside its old version, and a file whose rows
retention had removed was skipped with status 0.

## A changed file

| Option | Outcome |
| --- | --- |
| Always replace | Loses data for a job that exports each day to the same path |
| Always refuse | An append-only table cannot delete rows, so a correction would need `TRUNCATE` |
| Refuse, unless `--changed-files` says `replace` or `append` | Chosen |

A source's rows have consecutive `_sonmar_import_id` values, and manifests already hold that column's bounds. A replacement
rewrites the files whose bounds overlap, as retention does, and commits once. It starts over if compaction rewrites one of them first.

## Expired rows

Recording the retention's horizon in the ledger would not cover rows that had already expired, and a pass removes only some of
the expired files. The import instead compares the snapshot's row count with the ledger and the log offsets, which reads no
data. Only if they differ does it read `_sonmar_import_id` of the overlapping files. On a keyed table with logged writes it
cannot tell an expired row from a deleted one; such a table takes no imports anyway.

Loading rows that the retention still excludes would make them visible until its next pass, so the import fails instead.

## What real writers do

- DuckDB 1.4.4 writes both a null and the string `'NULL'` into `name=NULL`. DuckDB 1.5.1 and Arrow 25 write a null as
  `__HIVE_DEFAULT_PARTITION__`. DuckDB percent-encodes the name, and Arrow does not.
- 345,000 rows that Spark 4.1 wrote in its legacy calendar, from the year 1 on in six time zones, were compared with what Spark
  reads back. Five zones agree in every row. In Asia/Manila, times before 1900 differ by 8 seconds, probably because Spark ships
  offsets from an older time zone database than the JDK's. That was [confirmed and fixed](bugs/import-shifts-spark-times.md).
