# RETURNING and MERGE without locks

## Problem

A write is evaluated at a cut, and replayed on the keys that have changed by its commit. Rows that a client has already received could then differ from the stored ones.
A retry with an idempotency key is not evaluated at all.

## RETURNING

| Option | Result |
| --- | --- |
| Send the rows at once, and fail with `40001` after a conflict | Right, and used wherever the client can act before the commit. For a counter in autocommit, every conflict would be an error. |
| Run the whole statement again after a conflict | It loses the key reservations and the group commit that make a hot key progress. Not built. |
| Chosen for the last statement of a message: commit first, and let each replay replace the returned rows of its keys | Four sessions that increment one key 25 times each get the values 1 to 100 once, with no error. |

The clause is evaluated before each commit attempt, so its error still writes nothing. After the commit a cancellation is ignored, since it would report a stored write as failed.
HTTP sends the rows first, because a result above its size limit must not follow a committed `DELETE`.

The log keeps only row counts for a key. Keeping rows would make an outcome unbounded, and evaluating again gives other rows, so the retry fails with `55000`.
Subqueries are refused: a replay would have to run a plan at the statement's cut for them.

## MERGE

The plan is an outer join whose rows each select a clause. A replay of some keys is serial only if no source row can move between keys: `ON` equates the whole primary key with
the inserted values, and nothing else scans the target. Any other conflict is `40001`. The replay runs the whole join again. Restricting the target to the replayed rows would be cheaper, but would
evaluate `INSERT` values for source rows that have a match, and raise their errors.

## Times

Medians in ms, of 200 statements for one row of a keyed table, of 5 for one row without a key, and otherwise of 3, on tables of 1M rows. Sonmar had one gateway and one worker in 5 GiB.
The 16 cores of a virtual AMD EPYC were shared with builds, at a load average of 77 to 267, and PostgreSQL 15 ran without fsync. So these show only that nothing grows out of proportion.

| Statement | Sonmar, two runs | PostgreSQL |
| --- | --- | --- |
| `UPDATE` of one key | 24, 25 | 0.1 |
| With `RETURNING` | 19, 24 | 0.1 |
| `MERGE` of one key | 26, 39 | 0.2 |
| `UPDATE` of 100,000 keys; its first run reads the archive | 327, 408 | 364 |
| Next with `RETURNING *` | 92, 151 | 411 |
| `MERGE` of 100,000 keys | 304, 422 | 765 |
| `MERGE` of one row without a key | 265, 428 | 65 |
| `MERGE` of 100,000 rows without a key | 860, 1,924 | 765 |
