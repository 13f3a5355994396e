# Retries of transactions in which only some writes have a key

A key covered one write, and the transaction's other writes ran again. Seven bugs followed from that, in two shapes:

- **Reload:** a write without a key precedes a load with one. In the retry it follows the stored load, and deletes or changes its rows.
- **Move:** a write without a key follows a copy with one. In the retry it deletes rows that the skipped copy has not read.

Three patches repeated the deleted rows, or refused the retry. Each looked only at what the current attempt had found, so a failed or paused attempt defeated it.

## The rule

A write that depends on a write with a key is applied once too, and the evidence for that is in the log.

- Writes are appended in order. A stored part of the load therefore proves that the earlier writes are complete. The registration has their digest, and a retry with the same statements
  skips them. Without a stored part they run again, and precede the whole load.
- Nothing proves the writes after the load complete, so the commit records that. A retry that finds the record skips them too.
- A change of a copied table gets a key that is derived from the copy's registration. If that key is new, the change reads the copy's cut.
- Attempts can overlap. A conditional append succeeds only if its rows are unchanged since a cut, and after each new cut the write asks whether the later load has a part. So it never
  removes a row of that load. An attempt that finds another one's registration only at its commit fails with `40003`, and its retry succeeds.

## Two cuts in one retry

A write with a key keeps its first attempt's source rows and time, and the writes that run again read new ones. If they share an input, the result may be that of no single run: a sweep
deletes the loaded rows, or a watermark passes rows that were not copied. `CutDependencies` finds such pairs from their inputs, whatever their kind of statement, and refuses the retry before its first append
unless the difference is proven harmless: the common table has the same rows at both cuts, or the second write replaces no row that matters. Each write group of a message inherits the retried writes of the earlier ones.

Evaluating the other writes at the first attempt's cut was rejected: a second copy of a moved table would be stored twice. A dependency through the client stays invisible, such as a bound that it has queried and sends as a constant.

## Destructive retries

Four patches tried to prove particular retries with `TRUNCATE`, `DROP TABLE` or `DROP COLUMN` harmless, and each proof had a gap: a work table, an empty result, a renamed column.
A retried copy with such DDL is now refused, unless it only reloads its target. The cost is that harmless retries are refused too, so the error tells whether the write is complete.

`DestructiveRetryGuard` checks each commit. A message [commits its DDL statement by statement](bugs/failed-message-keeps-truncate.md), so `MessageRetryCheck` also looks up its keys before the first one runs. Separate messages and pipelines
show a key only after their earlier DDL has committed. If that has truncated the copy's target, a refusal would leave it empty, so the copy runs under `CopiedTableGuard`.

## What cannot be told apart

| Requests | Choice |
| --- | --- |
| A retried script with a separate `DELETE` and a load; a late retry of the load after a deliberate `DELETE` | If the sessions of both attempts ran the same `DELETE` first, and rows are missing, the load fails with `0A000`. Otherwise it reports its count. |
| The same with `TRUNCATE` | If the first attempt's session had truncated the table, the load belongs to the table's last `TRUNCATE`, and is stored again. It is never in the table twice. |
| The same, if the load is an upload or has a connection of its own | The gateway sees exactly the requests of a late retry, which must not bring rows back. It reports its count. No fix exists: `TRUNCATE`, load, `TRUNCATE`, load on four connections is both histories, and one needs the rows while the other forbids them. |
| `TRUNCATE report` and its rebuild in one message; a copy with a key and a `DELETE` of the source in the next | No fix exists. A retry and the job's next run, with a new key, send the same first message, which must commit before the key arrives. The next run needs the rebuild from the current source, and the retry forbids it. |
| A retried copy, and then a `DELETE` of its source in another message | It deletes the current rows. The first attempt does the same if the rows arrive between its two messages, and a deliberate `DELETE` after a completed copy sends the same requests. |
| `SELECT max(id)`, and then a retried copy beside a write of that value as a constant | It is stored. If the value is a watermark, that is wrong. If it records what the client saw, it is a new statement beside an old key, which is documented to run. The requests are the same, and the query may use another connection. |
| An attempt died after the load, before or within a later `UPDATE` | The `UPDATE` has no identity, so the retry fails with `0A000`. A later `DELETE` runs again, [unless its cut matters](#two-cuts-in-one-retry). |
| Other statements precede a stored load, and change its rows | It is another request: `0A000`. `40003` was rejected, because clients repeat it forever. |

## Rejected

- Storing the whole load again whenever a write precedes it. It needs no state, but overwrites newer rows that the first statement does not touch.
- A derived key for every write of the transaction. A key is documented as covering the next write, and programs may send a new statement beside an old key.
  For that reason a table's first key covers nothing if no write without a key precedes it.
- Refusing the first attempt: such transactions work.

## Other leads

| Lead | Result |
| --- | --- |
| A cancel reports `57014` for a statement whose group stores it | The wait now reports `40003` whenever it is interrupted. `StatementCombinerTest` fails without that. |
| The catalog's `WriteLock` has no new metadata version | Kept: an upgrade stops all nodes, and earlier values are read unchanged. |
| `CREATE TABLE AS` leaves the key set; NULL and `null` have one digest; a retry records "unknown"; concurrent statements share `random()` | All four are gone; all but the third were run on a cluster: `WriteStatements` takes the key, `StatementDigests` marks NULL, no outcome is recorded, and each statement has a nonce. |
| A JDBC result with a fetch size after an error and `ROLLBACK TO` | Reproduced, and [fixed](bugs/rollback-to-savepoint-closes-wrong-portals.md). |
| `gen_random_uuid()` in `WITH ... VALUES` and `CREATE TABLE AS VALUES`; `random()` in `DO UPDATE ... WHERE` | Run: each row has its own value. The last is refused as not supported. |
| `ON CONFLICT` over a buffered row that another session deletes or changes; a copy and `TRUNCATE` beside a writer | Run: `40001`. |
| A key after `22012` or `57014`; a retry with `pg_backend_pid()`, or with another comment | Run: the first two are new writes at a new cut, and the others are applied once. |
| A query between a work table's fill and its copy | Reproduced, and [fixed](bugs/query-hides-work-table-from-retry.md). |
| A partial load whose column was copied and dropped | Reproduced, and [open](bugs/interrupted-load-of-dropped-column.md). |
| A skipped statement reports the current row count | Reproduced, and [fixed outside a block](bugs/skipped-statement-reports-current-count.md). |
| A failed message with `EXECUTE`, or with 270,000 statements | Run: nothing is stored. On a small heap the second is refused with `53200`. |

## Costs

None was measured. Each `UPDATE` and `DELETE` hashes its text. A reload with later writes has one more log append. The `DELETE` of a move has a registration.
After a conflict, a write that precedes a load with a key looks up that load's parts.

`TransactionRetryTest` interrupts two attempts at each stage. `TransactionHistoryTest` again requires that a write with a key takes effect once, now over up to three retries, and in program order in every acknowledged attempt.
