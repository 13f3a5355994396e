# What a transaction is, and what its retry does

## Problem

A message committed in pieces: at each query, DDL statement and Flush. A block committed its writes and its DDL in an order that the gateway planned. An idempotency key covered one write,
so a retry ran the other statements again beside the rows of its first attempt. Thirteen known issues came from this, and eleven classes of the gateway existed to order commits, lock tables and
refuse the retries that could lose rows. [transaction-retries](transaction-retries.md) has that history: each proof that a retry was harmless had a gap.

The commit shard gives one commit point for parts, keys, conditions and catalog edits. This entry is about what sessions make of it.

## The rules

- A message, a pipeline up to Sync, or a block is one `WriteTransaction`. DDL is a list of changes that is replayed by name on each cut's catalog, and on the latest one in the commit.
  A new table gets a reserved ID, so there are no staging tables. Users and grants are such changes too, since `CREATE TABLE t; GRANT ...` in one message must keep working.
- `CALL` and Kafka source DDL act outside the catalog, and no rollback undoes them. Outside a block they commit the statements before them. Refusing them would break `INSERT ...; CALL sonmar.tier(...)`.
- DDL that reads and writes no rows skips the pending change, and a lone `CREATE TABLE` reserves no ID. It costs one metadata transaction and one barrier, as before.
- A key names its transaction. A duplicate writes nothing, so no statement runs beside another attempt's rows, and nothing needs a proof.

## Writers during a `TRUNCATE`

PostgreSQL makes them wait. Here a paused gateway must delay no writer, so there is no lock, and the `TRUNCATE` takes effect at the commit.

| Option | Result |
| --- | --- |
| Remove the concurrent rows: they precede the transaction | Serializable if the transaction reads nothing, but a client that loads a snapshot beside a live stream loses acknowledged rows. That was [a reported loss](bugs/reload-erases-writes-made-during-its-load.md). Rejected. |
| Fail with `40001` unless the table is unchanged | Safe. Beside steady writers it never succeeds. |
| Fail only if a table that it has read changed too | Written first, and removed: it has the first option's loss for `COPY`. |
| Stage the concurrent rows again after the load | It needs a reservation to converge, and cannot tell an upsert from an `UPDATE` of a removed row. Not built. |
| Truncate at the statement's barrier | The statement writes an empty barrier, and the commit uses its version as `truncateVersion`. Later entries stay, and readers and tiering see what they would after a slow tiering round. |

The last option gives PostgreSQL's result for an append-only table, and is used there. It costs one more barrier. In a keyed table a concurrent `UPDATE` stores a whole row that it derived from a removed one,
and its log entry looks like any upsert. So keyed tables used the second option until [such commits were marked](bugs/keyed-reload-fails-beside-writers.md), and tables that are dropped and created again still do. For a message without `BEGIN` this is a new `40001`; `TRUNCATE t; COMMIT; ...` has the former behavior.

The first version gave each table its own boundary. A tester, which is a model, showed that `TRUNCATE a, k` then kept a concurrent transaction's row in `a` and removed it from `k`. The missing rule was that a
transaction has one position among the concurrent writes. It now has at most one boundary, and uses it only if a table that it reloads has changed; the other tables that it reads or empties must then be unchanged since the boundary.

That rule still had two gaps. A concurrent `INSERT INTO a SELECT ... FROM a` had read the rows that were about to be truncated, and was kept like any append. And a reload that also upserted a keyed table
overwrote the key of a transaction whose other rows it kept. Such a keyed table must now be unchanged too. For the copy, the reload must know what a committed transaction has read:

| Option | Result |
| --- | --- |
| A flag in the log entry | A format change, and the reload reads all entries since its boundary. Not built. |
| A register for each table | Durable, but concurrent copies conflict on its version, and backups keep it. Not built. |
| Chosen: the copy also writes keys that no table has, one for each table that it has read | The commit shard's conflict window checks them like any other. Such a commit is sent alone, not in a group. After a failover of that shard, a reload that needs its boundary fails with `40001`. |

In the other order, the `TRUNCATE` commits between the copy's read and its commit. The copy then fails, by a check of the catalog.
A tester, which is a model, found two omissions: a source that reached the load through an `UPDATE`, and a table that was dropped and created again. The check now goes by name.

A table that the transaction has read and then removes must be unchanged since the read. The commit shard forgets old writes, so the gateway first checks the log up to a fresh cut, and sends a condition since that cut.

## What no protocol can remove

These jobs have several transactions, and a retry sends the same requests as a run that needs the other result.

| Job | Why | What happens |
| --- | --- | --- |
| `TRUNCATE` or `DELETE`, and then a load with a key | It equals a late retry after a deliberate removal, which must not bring rows back. | `55000` after a `TRUNCATE`, or a `DELETE` that the same session repeated. After another session's `DELETE` the reply says that it is a duplicate: a purge of other rows looks the same. |
| A copy with a key, and then `DELETE` or `TRUNCATE` of its source in another message | The first attempt too removes the rows that arrive between its two transactions, in PostgreSQL as well. | The copy's reply is a warning. Within one message, which earlier releases refused, the removal fails with `55000`. So does a change without a key of a table that the duplicate wrote. |
| A rebuild without a key, and then a move with one | The rebuild must commit before the key arrives, and the job's next run needs it. | The rebuild uses the current rows. One message is refused with `55000` before it starts; a pipeline only at the duplicate, since its later statements are unknown. |

One transaction avoids all three. Inside `BEGIN`, a statement before the key reports its count before the gateway can know that the transaction is a duplicate; that count is provisional, and the warning at `COMMIT` says so.

## What the history check found

A checker of concurrent, retried transactions on a real cluster found two faults in about 14,000 statements. In both, the first attempt's `COMMIT` arrived while its retry's block was open.
The retry found only its second key, whose outcome has no row counts, and failed with `22023`; every lookup now includes the first key. And it succeeded although it had reported
other row counts than the recorded ones; that is now `40001`, and the next retry reports the recorded counts.
After both fixes, one run of 90 s with nine kills and pauses had 27,560 statements and no violation.

The same tester found three ways in which a transaction lost its key or hid its outcome. `CREATE TABLE IF NOT EXISTS ... AS` discarded the key when the first attempt's table existed; it now adds a write of no rows.
`ROLLBACK TO` did not give back a key that was set before `BEGIN`. And a retry whose own DDL had made a name invalid failed with `42P07` or `42P01`; if its key is known by then, the error is `55000` and says that it was applied.

A review of the deleted tests, also by a model, found three cases that the last release refused and this design lost silently. The commit before a `CALL` forgot the message's reads, so a later `TRUNCATE` had no condition;
they are now kept, at the cost that the message's own earlier write to that table counts as a conflict. One message with two transactions could empty a table in its retry; `RetryHistory` and `MessageRetryCheck` refuse that.
And in `REPEATABLE READ`, an `INSERT ... SELECT` that replaces rows of its own table had no key condition; after a query it now needs the table unchanged.

## Costs

- The DDL of a message must fit into one metadata transaction of 768 KiB, as that of a block had to.
- A row count that precedes a result set or Flush is sent before the commit. If a conflict changes it, the error is `40001`.
- A query of the transaction's own changes has no token. `sonmar.last_cut` was empty at first, but `SET sonmar.cut` to that value silently read the newest rows; it is now a text whose use fails.
- `REPEATABLE READ` no longer refuses writes after a query: their conflicts are `40001` instead of being replayed.
