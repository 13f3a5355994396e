# Journal

Each file here records one design decision: the problem, the options with their numbers, and the choice.
[bugs/](bugs) has one file for each bug.

## Design decisions

- [The aggregate cache](aggregate-cache.md)
- [The cost of a panel for each row](aggregation-kernels.md)
- [Snapshots, backups and restores at one cut](backup-at-one-cut.md)
- [The baseline](baseline.md)
- [Checking answers while ingest runs](benchmark-model.md)
- [The catalog and pins in ZooKeeper](catalog-and-pins.md)
- [Review of changed tests](changed-tests.md)
- [Views across imports and retention](content-changes.md)
- [Correlated subqueries](correlated-subqueries.md)
- [The scope of a cut hint](cut-hints.md)
- [The order of Debezium changes](debezium-ordering.md)
- [Exactly-once writes](exactly-once-writes.md)
- [The execution engine](execution-engine.md)
- [Fault testing on real processes](fault-testing.md)
- [Faults on separate hosts](faults-on-separate-hosts.md)
- [The first read of a file](first-read.md)
- [Flaky tests](flaky-tests.md)
- [Sessions: fresh cuts and write groups](gateway-sessions.md)
- [Large joins and aggregations](hash-exchange.md)
- [History for many shapes](history-on-disk.md)
- [Hot keys](hot-keys.md)
- [An idempotency key names one request](idempotency-keys.md)
- [Idempotency keys on disk, and full log disks](idempotency-storage.md)
- [Many idle tables](idle-tables.md)
- [The CPU cost of ingest](ingest-cost.md)
- [Join order and plan rewrites](join-order.md)
- [JVM warm-up](jvm-warm-up.md)
- [The Kafka source and the producer](kafka-source.md)
- [The key locator and the long tail](key-locator.md)
- [Keeping large queries from refreshes](large-queries.md)
- [Recorded problems that are limits, or were not run again](limits-and-bugs.md)
- [Refusing excess queries](load-shedding.md)
- [The replicated log](log-design.md)
- [Starting a log node](log-restart.md)
- [Memory with a long tail](long-tail-memory.md)
- [Grouping by millions of keys](many-groups.md)
- [Leads on memory and growth](memory-leads.md)
- [Table metadata at millions of files](metadata-scale.md)
- [Where the metadata waits or refuses](necessary-refusals.md)
- [Dashboards through outages](outages.md)
- [Overload after restarts](overload.md)
- [Writing and reading Parquet](parquet-files.md)
- [Node processes and their transport](processes-and-transport.md)
- [Keeping one query from harming a node](query-isolation.md)
- [Regular expressions: PostgreSQL's groups without backtracking](regular-expressions.md)
- [Importing a file again](repeated-imports.md)
- [The request path of a refresh](request-path.md)
- [Restore from the log disks](restore.md)
- [Aggregate states that subtract](retractable-aggregates.md)
- [Scalar functions: PostgreSQL's results on vectors](scalar-functions.md)
- [Scale: 3 million changes a second and a thousand processes](scale.md)
- [The uncached scan](scan-path.md)
- [Security](security.md)
- [Simulating the whole system](simulation.md)
- [Checking SQL against PostgreSQL](sql-conformance.md)
- [SQL planning](sql-planning.md)
- [Storage: suspected bugs, and what remains open](storage-limits.md)
- [System catalogs](system-catalogs.md)
- [The cost of tiering, and catching up](tiering-cost.md)
- [Recording tiering progress](tiering-progress.md)
- [Time bounds from any spelling of a condition](time-bounds.md)
- [Retries of transactions in which only some writes have a key](transaction-retries.md)
- [The union read: tails, supersession and the key locator](union-read.md)
- [Panels that are more than one aggregation](varied-panels.md)
- [View definitions after ALTER TABLE](view-definitions.md)
- [Views instead of the aggregate cache](views.md)
- [A worker's collector and threads](worker-latency.md)
- [Admission control for writes](write-admission.md)
- [Bounds on what ZooKeeper stores](zookeeper-bounds.md)
