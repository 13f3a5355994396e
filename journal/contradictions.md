# Contradictions between the documents

A model that had not written the documents listed 26 places where those of release 0.4.0 contradicted each other. Another model compared each with the documents and code of 0.5.0.
It ran the cases of retries, `CALL`, window partitions, settings and the size of DDL on a local cluster, and only read the others. Where the stronger statement is a promise that does not hold,
the promise stays, and the README lists the exception as a known issue.

## The system was fixed

| Subject | Outcome |
| --- | --- |
| A replaced import file brought back erased rows | [Fixed](bugs/import-reload-restores-erased-rows.md): that needs `--allow-erased-rows`. A file that is both renamed and corrected counts as new, which is a known issue. |
| A key ends at its highest version in any order, but an early partial update was dropped | That update is now refused instead of dropped, and the guarantee says so. A whole row after a later partial update is a known issue. |
| Service resumes without an operator, but not at 3M changes a second | The loss of a tiering node [no longer stops the trim](bugs/restarted-tiering-node-delays-trim.md). [Panels still fail](recovery-at-full-size.md) after all processes are killed, which is a known issue. |

## The promise does not hold, and is a known issue

The first three had been documented as behavior, and now have tests that are expected to fail. No fix was tried for them, because none is small.

| Subject | What happens | What a fix needs |
| --- | --- | --- |
| A failed message has written nothing | `INSERT ...; CALL sonmar.tier(...); SELECT 1/0` fails with `22012`, and keeps the row. So does a `CALL` that fails itself. Inside `BEGIN`, the row is rolled back. | To run the call after the commit, although later statements may depend on it. [Refusing such messages](transaction-semantics.md) would break programs. |
| A retry gets the original reply | With `RETURNING`, or with DDL that cannot run twice, it gets `55000`, which says that the first attempt was applied. | The returned rows in the key's outcome, which has about 100 bytes today. They can take 1 GiB. |
| Windows spill | With a limit of 32 MiB, `row_number()` over 3M rows succeeds in 1,000 partitions, and fails with `53200` in one. | Frames that read a sorted spill file. The setting's description now names the exception. |
| A Debezium source stops when its table may be wrong | It continues while it cannot check, with an `error` from the third failed check on. The cases without an error are known issues, which the page now says. | [Information that the events lack](debezium-fail-closed.md) |
| A release opens all that an earlier one stored | Metadata that had diverged needs a restore. The upgrade page now says so. | |
| Views refresh while the object store is down | Not if a window's bound jumps. The table of failures now says so. | |

## A document was wrong or incomplete

| Subject | Outcome |
| --- | --- |
| A setting that is not honored is refused, but some are accepted without effect | No result depends on those. The page says why. |
| Reruns are identical without exception | The guarantees list row policies, views of tables that the user cannot read, and upgrades. |
| A `sonmar-unique:` key never gives `55000` | That is true only of truncated tables: it gave `55000` with `RETURNING` and with DDL. |
| A transaction is whole in every snapshot and backup | True. The guarantees now add that two tables' snapshots can be at different cuts, and what a restore with `--allow-data-loss` omits. |
| A Kafka source continues after any restore | Both pages say that `restore` names a source whose offsets are lost. |
| Compaction removes a keyed table's deleted rows | The erasure page says that a `version_column` keeps their keys. |
| The copies that outlast an erasure | That page lists the audit log, the query statistics and `recent-queries`. |
| A conflicting write is applied to the new row | The table of conflicts names the exception for tables without a primary key. |
| Automatic summaries take at most 5% | They stop growing there, and one is dropped at twice that. The changelog was wrong. |
| Dashboards stay warm through `ALTER TABLE` and a rolling restart | The changelog names widened columns. The failures at a gateway's return were probably [the benchmark's](bugs/bench-load-counts-stale-connections.md), and those in a rolling restart at 3M changes a second are a known issue. |
| Panels do not queue behind analysts | True of the gateway's queue. Analysts still slow them, which the changelog now says. |
| Encryption at rest and SCRAM | Nodes do not encrypt their disks, and the object store can encrypt its objects. An LDAP user sends a password inside TLS. |
| Missing limits and types | The pages have the 768 KiB of a transaction's DDL, `55006` and the stored type `time`. |

## Figures

| Subject | Outcome |
| --- | --- |
| No panel failed when a zone was cut off | The README says that the zone had no worker, and that writes stalled for 3.1 s. The table of targets lists the miss. |
| 971 processes had about the same p99 | The README gives that run's 414 cores, its partial window, and that it checked no answer. |
| 8 cores append and archive 1.1M to 2.5M events a second | No page had those runs. The README has the three longer ones, 1.60M to 2.05M, and their release. So has the comparison with ClickHouse. |
| A random key takes 24 bytes and spills | That was the earlier index. The ingest page now refers to the current sizes. |

Two further figures were out of date: a worker reads row groups of up to 43% of its heap, not 60%, and the log's disk space was computed from 22 bytes a row, not 18.
