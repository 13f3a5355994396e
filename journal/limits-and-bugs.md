# Recorded problems that are limits, or were not run again

The developer, which is a model, compared each recorded problem that has no file in [bugs](bugs) with what the manual promises. Nothing here was measured again.

## They break no promise

| Problem | Why it is a limit | Stated in |
| --- | --- | --- |
| A large query's start delays panels | Under load, queries may slow down or fail explicitly. The latency is a missed target. | [Performance](../docs/performance.md) |
| Ingest falls to 65 to 70% of its capacity under overload | Excess writes wait or are refused, as promised. 80% is a target. | [Performance](../docs/performance.md) |
| Panels fail when a node is lost or returns at 3M changes a second | They fail explicitly. Not to recover would be a bug; its [causes at a small load](bugs/unused-segment-stores-evict-window.md) are fixed. | README, under Limits |
| Two late replies of an overloaded worker, over `query.retry-timeout` apart, fail a query | That timeout counts from the first failure, and the error is explicit. | [Settings](../docs/settings.md) |
| An HTTP query cannot be canceled by another session | It ends when its client disconnects. | [Monitoring](../docs/monitoring.md) |
| A dead node leaves `sonmar.nodes` | The table lists members. The alert rules report missing nodes. | [Monitoring](../docs/monitoring.md) |
| ADBC, Npgsql, Power BI and DBeaver fail on their catalog queries | They are not among the supported clients, and the errors are explicit. | [Clients](../docs/clients.md) |
| No login limit, revocation, audit log or encryption at rest; table names are visible to all; running statements outlast `REVOKE` | Each is a missing feature. | [Security](../docs/security.md) |
| Loads for views do not count towards `query.user-max-scan-size` | They are shared between users. | [Dashboards](../docs/dashboards.md) |
| A thread dump can crash a busy node | The fault is in the JDK. | [Operations](../docs/operations.md) |

## Leads on connectors and security that showed no bug

The model that fixed the connectors ran the first two once, and read the code for the third.

| Lead | Result |
| --- | --- |
| A failover between Kafka brokers loses or repeats records | Each of three brokers was killed once and paused for 15 s once. All 244,200 JSON records were stored once, and a compacted Debezium topic of 101,734 records gave the right table. |
| `sonmar.grants` reads stale metadata | A gateway was paused during each `GRANT`, `save_cut`, `DROP TABLE` and `REVOKE` of another, and all 160 reads directly afterwards were right. The history of dropped tables is a linearizable read. |
| `sonmar.tables` lists an uncommitted table | It does, under a generated name. The SQL and Iceberg catalogs and `GRANT ON ALL TABLES` omit it. |

## They need many machines

These were seen once, in [the large runs](../docs/performance-scale.md), which were not repeated. They are neither confirmed nor refuted on the present code.

- Acknowledgements stayed slow for the minute that remained after the loss of a zone, with 983 processes.
- Gateways failed health checks under load, and a log node lost 10 GB of free disk for four minutes while its neighbor was paused.
- Most closing totals timed out, so those runs do not show that no write was lost.

## Gaps of the checkers

| Gap | State |
| --- | --- |
| After a delete of unknown outcome, a key's absence was always legal | `SingleDeleteChecker` lets each delete explain one disappearance. |
| Views had no test under random faults | `ViewFaultTest` |
| A read whose offsets expire is not checked | It counts as failed, and at most half of the reads may fail. No new check. |
| Kafka sources, retention and restore have no random faults in the build | Only scripted faults. No new check. |
| `SqlFuzzTest` failed on seeds 11, 12 and 13 | They pass at commit 29de27fc. The build still uses seed 1. |
