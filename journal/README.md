# Journal

Each file here records one design decision: the problem, the options with their numbers, and the choice.
[bugs/](bugs) has one file for each bug.

## Log and metadata

- [log-design](log-design.md): How 3M events a second are replicated to two of three disks, and how a shard recovers from empty, old or corrupt ones.
- [atomic-commit](atomic-commit.md): How a transaction commits in all shards or none, and how many commits the one commit shard takes.
- [pending-changes](pending-changes.md): How DDL commits together with rows, and what a dead gateway leaves behind.
- [log-restart](log-restart.md): How a log node serves before it has read its write-ahead log.
- [idempotency-storage](idempotency-storage.md): Why idempotency keys are on disk, and how full log disks are trimmed.
- [catalog-and-pins](catalog-and-pins.md): How ZooKeeper stores thousands of catalog versions, and the pins that retain them.
- [zookeeper-bounds](zookeeper-bounds.md): What limits the size of ZooKeeper's data and transaction logs.
- [necessary-refusals](necessary-refusals.md): Four cases in which the metadata must wait or refuse, because proceeding can lose data.
- [restore](restore.md): How a restore recovers acknowledged writes from the log disks.

## Writes and ingestion

- [exactly-once-writes](exactly-once-writes.md): How a retry completed a write whose shards committed independently.
- [idempotency-keys](idempotency-keys.md): When a key is registered, and what identifies its request.
- [transaction-retries](transaction-retries.md): Retries of transactions in which only some writes had a key.
- [one-commit-write-path](one-commit-write-path.md): How conflicts, idempotency keys and small writes use one commit request.
- [transaction-semantics](transaction-semantics.md): What commits together, what a retry does, and how a reload treats concurrent writes.
- [write-semantics-review](write-semantics-review.md): Which disputed outcomes of writes equal PostgreSQL's, and which stay open.
- [archive-conflicts](archive-conflicts.md): Conflicts between the writers of one archive.
- [erasure](erasure.md): How rows leave a table without a key, and why panels do not start again.
- [returning-and-merge](returning-and-merge.md): How returned rows follow a replay, and when a `MERGE` can be replayed.
- [version-column](version-column.md): Where late and partial changes are resolved, and where a deleted key keeps its version.
- [hot-keys](hot-keys.md): How an `UPDATE` makes progress on a key that others keep changing.
- [write-admission](write-admission.md): How a gateway queues or refuses writes beyond its capacity.
- [delayed-log-node](delayed-log-node.md): How leadership leaves a log node that answers late, and how long failovers take on real processes.
- [acknowledgement-latency](acknowledgement-latency.md): What delays an acknowledgement: other files on the disk, garbage collection, large commits and a second cut round.
- [ingest-cost](ingest-cost.md): Where the CPU time of an ingested row went.
- [write-path-cost](write-path-cost.md): The bytes of a log entry, and the messages that deliver it.
- [reconnect-storm](reconnect-storm.md): How a busy gateway stays in service: health checks, logins and the balancer.
- [kafka-source](kafka-source.md): How a Kafka source and the producer store each record once.
- [kafka-atomic-batches](kafka-atomic-batches.md): Why a Kafka task's progress is in the commit record, and how a half-written batch is upgraded.
- [debezium-ordering](debezium-ordering.md): How a key's changes keep their order when it moves between partitions.
- [debezium-fail-closed](debezium-fail-closed.md): Why a Debezium source checks its connector, and when it stops or deletes rows.
- [repeated-imports](repeated-imports.md): How an import recognizes a repeated or corrected file.

## Archive and tiering

- [tiering-progress](tiering-progress.md): How log offsets change atomically with an Iceberg snapshot.
- [backup-at-one-cut](backup-at-one-cut.md): How snapshots, backups and restores hold only whole transactions.
- [tiering-cost](tiering-cost.md): The CPU time of tiering, and the speed of catching up.
- [tiering-catch-up](tiering-catch-up.md): The roofline of a catch-up on two small hosts, small entries, and the waits between its steps.
- [parquet-files](parquet-files.md): The choice of Parquet writer and reader.
- [metadata-scale](metadata-scale.md): Planning and commits with 8M files in a table.
- [idle-tables](idle-tables.md): How 2,000 idle tables cause no commits or log reads.
- [storage-limits](storage-limits.md): Suspected storage bugs that did not hold, and those that remain.

## Dashboard refreshes

- [union-read](union-read.md): How a query merges a snapshot with the log beyond it, at any cut.
- [key-locator](key-locator.md): How a changed key finds its archived row and its previous version, in under a byte for each sequential key.
- [long-tail-memory](long-tail-memory.md): How workers bound their memory while tiering is paused.
- [aggregate-cache](aggregate-cache.md): The first incremental design, which views replaced.
- [views](views.md): Incremental views, and why they replaced the aggregate cache.
- [retractable-aggregates](retractable-aggregates.md): Aggregate states from which expired and replaced rows can be subtracted exactly.
- [time-bounds](time-bounds.md): How any spelling of a time condition gives the range of rows to read.
- [derived-aggregations](derived-aggregations.md): How joins of large tables, windows and nested aggregates follow the changes of views.
- [varied-panels](varied-panels.md): Incremental joins, distinct counts, percentiles and latest rows.
- [summary-reads](summary-reads.md): How a query or a new view combines stored cells, raw edges and the log.
- [summary-storage](summary-storage.md): How tiering commits, backfills and compacts summaries, and what a materialized view declares.
- [keyed-summaries](keyed-summaries.md): How a summary subtracts superseded rows, and why only a materialized view gets one.
- [dense-history](dense-history.md): What summaries cost and gain on history as dense as the stream, how they are chosen, and why cubes remain.
- [history-on-disk](history-on-disk.md): Why a worker keeps the history that many shapes read on its disk.
- [content-changes](content-changes.md): How views outlast imports and retention.
- [partial-invalidation](partial-invalidation.md): How views and segments outlast changes of columns, shards and the workload.
- [shared-refreshes](shared-refreshes.md): How many dashboards refresh one view.
- [worker-failover](worker-failover.md): Why a failover moves one worker's work instead of its group's.
- [warm-handover](warm-handover.md): When work moves to a new or returned worker.
- [shared-column-indexes](shared-column-indexes.md): How views share the filtering of new rows, and how far they remain from the roofline.
- [early-steps](early-steps.md): What a view's step costs, and how it leaves the refresh's critical path.
- [segment-rollups](segment-rollups.md): The first cells that all wide panels shared, and why they were removed.
- [bit-sliced-cells](bit-sliced-cells.md): Counts and sums from bit slices, and what a step still costs.
- [steady-row-work](steady-row-work.md): What a worker spends on each row, and what did not reduce it.
- [packed-states](packed-states.md): What a worker does before it evicts a view.
- [change-reads](change-reads.md): How long a refresh waits for the log's changes.
- [cold-start](cold-start.md): What a cold start spends: the compiler, the backlog and first executions.
- [first-executions](first-executions.md): Rollups for all literals, slices that stay, and counting equal rows.
- [segment-loads](segment-loads.md): How workers avoid writing the same segments twice, and downloading other shards' rows.
- [segment-files](segment-files.md): Why a worker's rows do not outlive its process.
- [aggregation-kernels](aggregation-kernels.md): The cost of a panel's expressions for each row.
- [hedged-calls](hedged-calls.md): How a query avoids a paused or starved worker, and what refreshes wait for in a cold start.
- [prepared-deltas](prepared-deltas.md): The fixed cost of a delta on each worker of a group, what was removed, and what all requests wait for.
- [prepared-panels](prepared-panels.md): The roofline of a refresh, what a prepared panel removes, and what the scheduler costs.
- [saved-views](saved-views.md): How views outlive a restart of all workers.
- [refresh-latency](refresh-latency.md): The stages of a refresh, what its p99 consists of, and what each change gained.
- [request-path](request-path.md): The CPU time of a refresh outside the worker.
- [worker-latency](worker-latency.md): A worker's collector and thread priorities.
- [outages](outages.md): How dashboards continue while the object store or the log is down.

## SQL and execution

- [sql-planning](sql-planning.md): Why Sonmar has its own parser and planner, and how plans are reused.
- [execution-engine](execution-engine.md): The vectorized engine, its repeatable row order and its mergeable aggregates.
- [scalar-functions](scalar-functions.md): PostgreSQL's exact results from loops over primitive arrays.
- [regular-expressions](regular-expressions.md): PostgreSQL's match groups without backtracking.
- [correlated-subqueries](correlated-subqueries.md): Rewriting subqueries as joins with the same NULLs and errors.
- [volatile-calls](volatile-calls.md): `random()` as a hash of columns that identify its row.
- [stored-quotients](stored-quotients.md): The decimal type of an average in `CREATE TABLE AS`.
- [join-order](join-order.md): Ordering joins without histograms.
- [hash-exchange](hash-exchange.md): Spreading large joins and aggregations over workers.
- [many-groups](many-groups.md): Hash tables for millions of groups.
- [scan-path](scan-path.md): The speed of an uncached scan beside DuckDB's.
- [first-read](first-read.md): The cost of a file's first read.
- [cut-hints](cut-hints.md): Why a cut hint must cover the whole statement.
- [view-definitions](view-definitions.md): How a view's text follows `ALTER TABLE`.
- [system-catalogs](system-catalogs.md): How `pg_catalog` is served to drivers and tools.
- [stock-tools](stock-tools.md): Arrays and intervals in the archive, what `pg_dump` and ADBC needed, and how a time selects a cut.
- [gateway-sessions](gateway-sessions.md): One cut round for each statement, and the grouping of a batch's writes.

## Overload and isolation

- [segment-admission](segment-admission.md): Which rows a load may displace, and what a worker does with those that do not fit.
- [spill-files](spill-files.md): Why spill files are not mapped, what stays in memory, and what a full disk does.
- [overload](overload.md): The admission queue, and what overloaded a cluster after restarts.
- [load-shedding](load-shedding.md): Which queries a gateway refuses under overload.
- [backlog](backlog.md): Why saturated workers failed cheap panels too, and which panels give way.
- [large-queries](large-queries.md): How large queries queue, and leave CPU and memory to refreshes.
- [query-isolation](query-isolation.md): How one query could end a node, and the limits that prevent it.
- [heap-roles](heap-roles.md): Each role's fixed buffers, and what shrank so that the limits add up.
- [memory-budget](memory-budget.md): One budget for the heap of a node, and why its accounts cannot deadlock.
- [memory-leads](memory-leads.md): Suspicions of unbounded memory, and the result of checking each.
- [resident-memory](resident-memory.md): Why a JVM kept its whole heap resident, the off-heap allocator, tails that were read twice, and the garbage of ingest.

## Processes and operation

- [processes-and-transport](processes-and-transport.md): The RPC transport, and one process for each node.
- [jvm-warm-up](jvm-warm-up.md): The cost of starting JVMs, and the class archive.
- [security](security.md): Loopback without passwords, or TLS and SCRAM throughout.
- [security-barriers](security-barriers.md): How a policy runs before the reader's expressions in every cache.
- [row-policies](row-policies.md): Where privileges and row policies apply, and why caches and old cuts respect them.
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, phase by phase, beside the hardware's limits.
- [replica-choice](replica-choice.md): How a refresh avoids the slowest worker of its group.
- [shard-balance](shard-balance.md): The shard count for a serving group's size, and what shards cost the log.
- [scale](scale.md): What failed at 3M changes a second and at a thousand processes.
- [recovery-at-full-size](recovery-at-full-size.md): A 15-minute tail, the catch-up and failures at 3M changes a second.

## Testing and measurement

- [baseline](baseline.md): The first measurements of the dashboards workload.
- [cost-of-correctness-fixes](cost-of-correctness-fixes.md): What the checks of releases 0.3.0 and 0.5.0 cost in speed.
- [benchmark-model](benchmark-model.md): How a benchmark checks answers while the rows keep changing.
- [benchmark-costs](benchmark-costs.md): How a run reuses its history, and divides CPU time between events and queries.
- [simulation](simulation.md): How blocking production code runs under a seeded scheduler.
- [fault-testing](fault-testing.md): The design of `bench chaos`, and what it found.
- [faults-on-separate-hosts](faults-on-separate-hosts.md): Partitions, power loss and wrong clocks on seven hosts.
- [sql-conformance](sql-conformance.md): What each method of comparison with PostgreSQL found.
- [test-suite-time](test-suite-time.md): Where the test suite spends its time, and how its stages are scheduled.
- [flaky-tests](flaky-tests.md): The causes of tests that failed intermittently.
- [contradictions](contradictions.md): Where the documents of 0.4.0 contradicted each other, and the outcome of each.
- [changed-tests](changed-tests.md): A review of whether changed fault tests are as strict as before.
- [limits-and-bugs](limits-and-bugs.md): Recorded problems that are limits and not bugs.
