# Sessions: fresh cuts and write groups

## A fresh cut for every statement, in one round

An extended-protocol query needs the catalog twice: at Parse, for its types, and at Execute. Both must see a table that
another gateway has just created. A driver's batch has hundreds of Execute messages.

| Option | Rounds per unnamed query | Rounds per batch of n inserts | Fault |
| --- | --- | --- | --- |
| A round for each message | 2 | n or 2n | Cost |
| Describe from the adopted catalog; a round only after 42P01 | 1 | n | Describes the old columns of a re-created table |
| One round until Sync | 1 | 1 | A client that sends Flush and waits gets a stale cut |
| One round until the next socket read | 1 | 1 per 16 KiB | None found |

We chose the last. A round that starts after a statement's bytes arrived is fresh for that statement, whichever message
triggered it. The session drops the cut before each socket read and after each of its own changes, and a query takes it
over, so an idle connection holds no pin. The figures are counts from the protocol, not timings.

## Tags only after the acknowledgement

Appending each statement of a batch alone costs one fsync round trip per row. Consecutive writes outside BEGIN therefore
form a group, which is committed at Sync, Flush, the end of the text, or the first statement that cannot join.

The first design queued only the tags. That reorders them with ParseComplete and BindComplete, which drivers match by
position. The connection instead holds all output from the first tag on. If the group fails, it drops that output, so the
error appears at the group's first statement, and forgets the statements whose ParseComplete it dropped. A concurrent
write can change an UPDATE's count before the commit, so the held tags are rewritten with the final counts.

Unlike in PostgreSQL, `INSERT ...; SELECT 1/0` keeps the insert, whose tag the client receives. Undoing it would need the
query's whole result to be held as well.

## Cancellation

Blocking calls are canceled by interrupting the connection's virtual thread. An interrupt closes a socket on which a
virtual thread is blocked, which would turn a canceled COPY or a slow reader into a lost connection. `ConnectionCanceler`
defers the interrupt until the socket call returns.

## What is refused

- DROP TABLE inside BEGIN: ROLLBACK could not bring the rows back. CREATE TABLE runs at once, with a warning.
- A write that reads tables, after a query in REPEATABLE READ: it would read the newest rows, not the transaction's cut,
  where PostgreSQL reports a serialization failure.
- SERIALIZABLE, and INSERT ... SELECT at an old cut.
