# A restore from the bucket lost the offsets of an idle Kafka source

A tester, which is a model, found it. The source had been idle since `sonmar.backup()`, and a restore 75 s later told the operator to create it again.

**Cause.** An idle task rewrites its register every minute. Each copy in the bucket got the current log positions, which the bucket covered only a minute or more later.

**Fix.** A copy keeps the positions of the previous one if neither has a pending batch and both have the same sequence and record count. That also covers a change of `error` or `lag`.

**Still open.** A source that loads records after the last backup cannot continue from the bucket alone. Snapshots and segments end inside a batch, differently in each shard, and
keep no sequence numbers, so the rows that a repeated batch must skip are unknown. Cutting the log back to a batch boundary does not help, because a snapshot may be past it.
A fix needs each stream's last sequence for each shard in the offsets files and segments. `restore` names such a source, and it does not run.

**Test.** `StoreOwnershipTest.registerKeepsItsPositionsUntilItsTaskLoadsABatch`.
