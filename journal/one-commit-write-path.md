# The write path with one commit

## Problem

Shards, tables and DDL committed separately, so a retry had to complete a half-written transaction. That needed a registration before the first part,
the same split of rows in every attempt, the first attempt's cut, and rules for each statement without a key. 33 classes of `sonmar-ingest` existed only for it
or for appends to single shards, and the manual's "Retries" had about 50 lines of exceptions.

With a commit shard, a transaction stages its parts and sends one request. What remained to decide was how a conflict, a key and a small write use that request.

## Conflicts

A refusal does not say which keys have changed, and the staged parts cannot be changed.

| Option | Result |
| --- | --- |
| Evaluate the transaction again | Not built. Its subqueries would read a new cut, and a large `UPDATE` never finishes beside a hot key. |
| Decode the parts that have changed keys, and stage them again | Not built. A thousand scattered keys touch every part, and more keys change during that round than during the last. |
| Always stage parts that override the changed keys | A statement that no longer matches must then write the stored row again, which changes its `_offset`. That is the common case of a job queue. |
| **Rebuild up to 1 MiB of parts; override in larger ones** | Chosen |

Up to 1,024 keys are simply read again. For more, the gateway reads the table's new log entries, and finds its own writes of those keys by their hashes,
so that a round decodes none of its parts. Above 65,536 keys the request has no hashes, and its condition and reservation cover the table.

On a local cluster, with 32 cores at a load average of 157, four sessions on two gateways updated single rows of a table of 2 million, two of them one hot row.
Three `UPDATE`s of all rows took 0.86 to 0.94 s each, the slowest single-row statement took 228 ms, and both sums were right.

Consecutive statements no longer append one net change for each key. Their versions become visible together, so that only saved log space.
Overriding rows are held compressed. A test that expected `54000` for 288 MB of them in a heap of 256 MiB failed, because the commit now succeeds.

## Keys

The outcome has two digests of the transaction: one of what the client sent, which survives `ALTER TABLE`, and one of the rows, which survives another format.
A load or an `INSERT` of constants has the same count in every attempt, so it looks nothing up, and the commit finds a duplicate. A statement that reads
looks its key up during its cut round.

The first version followed the design literally, and four of its rules were wrong:

| First rule | What showed it | Rule now |
| --- | --- | --- |
| Any other set of statements is `22023`. | A reproduction script resends a batch's statements one by one, as the earlier manual allowed. | Each key also records its own write. A retry that has only committed keyed writes is a duplicate. |
| Only a transaction with DDL records its key under the table's name, to save an entry. | A model tester's fault history applied a retry twice after a table swap, 5 times in 3 minutes. | Always both. A key for a table that was dropped and created again is now an error for an hour. |
| A repeated `DELETE` before the load always gives `55000`. | A script that purges old rows could no longer be retried, and the error's advice applied an upsert twice. | The retry evaluates the write, and succeeds if all its keys are stored. |
| Statements of releases 0.1.0 and 0.2.0 get `55006`. | The stored clusters' test had to be weakened for it. | Their plan or syntax digest is compared, and their completion record has the count. |

A retry with both committed and new keys stays `22023`. Running only its new writes would need a lookup before every write with a key.

## Small writes

Transactions without a condition wait in a queue for each table and shard, and share parts and a request once 2 groups are in flight, or 4 for writes to several shards.
One queue for the gateway would merge more, but an unavailable shard would then delay writes to all others. A duplicate makes the leader refuse the whole group,
whose other members are staged again. Conditional writes are not grouped, except on one hot key: one conflict would refuse them all.

An upload of up to 2 MiB uses the gateway's cached catalog, and keeps its body for a second decoding after DDL. A larger one takes a cut round first, which is small beside its decoding.
Staging a large upload while it is read was not built.

## Speed

These runs of `bench ingest --heap 8GiB --duration 8s` alternated between the versions, on 32 cores at a load average of 110 to 170. One setting varies by a factor of 3
there, so they show no more than that nothing collapsed. Every closing count was right.

| Options | 032aa99f, rows/s | One commit, rows/s |
| --- | --- | --- |
| `--mode append` | 726,000 | 718,000 |
| `--mode upsert` | 1,101,000 | 1,906,000 |
| `--request-rows 10 --clients 64` | 4,639 | 6,480 |
| `--format batch --request-rows 1 --clients 64` | 673 | 1,338 |
| `--mode update --keys 200000 --clients 64` | 1,379; 711; 2,114 | 424; 771; 1,564 |

Single-row `UPDATE`s are probably slower. The log nodes took 1.5 to 2.4 ms of CPU time for each, and 0.8 to 1.2 ms before: such a statement stages a part and commits it,
where it made one append. Putting small parts into the commit record would remove that step, and was not tried.
