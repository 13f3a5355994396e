# Review of changed tests

A fault test may be replaced only by one as strict. A model that wrote none of the changes read the removed and changed lines of test code from `cdba4a43` to `6c8c0221`,
including edits of tests that were added in between. A verdict comes from reading, unless it names a run.

## Eased, and repaired

| Test | Change | Repair |
| --- | --- | --- |
| `KafkaFencingTest.offsetsAreFinalWhenAPauseReturns` | `5e5b748c` made the load continuous, but cut 5 pauses to 3. | 5 pauses. It passed. |
| `WriteReevaluationTest.importCommitsNothingAfterAWriteHasRemovedItsLock` | `0a8983fb` removed the check of the snapshot. The logged row hides an imported one, so only the error showed that nothing was committed. | It compares the import ledger, which tiering does not change. It passed. |
| `SpillingQueryTest` | `7995f76b` removed a query with `OR ... IN`, which also passed without its fix. | Restored. It passed twice. |
| `PartialFaultTest`, random faults | `c68ef6b7` set the scrub interval to 1 s, so the default was not tested. | `c66d0bd6` had already added the default's run, with as many seeds. |

## Less strict, and kept

| Test | Change | Verdict |
| --- | --- | --- |
| `PartialFaultTest`, hung read | It waits 35 s instead of 15 s. | The product's new timeout went from 10 s to 30 s, because [10 s failed an older fault test](bugs/hung-disk-read-keeps-log-leader.md). The margin is still 5 s, and no promise names a time. |
| Seven open-bug scripts of faults and configuration | Replaced by `PartialFaultTest`, `TieringRecoveryTest` and `EnsembleRecoveryTest`. | Each trigger has a test, and those of the log assert more. They use simulated or in-process faults, so these cases no longer meet a real firewall or full file system in CI. The tiering test allows 180 s where its script allowed 130 s, and has two faulty nodes. |
| `documented-panels-not-incremental.sh` | Replaced by `RefreshCostTest` and `IdleViewTest`. | As strict for two panels. The idle panel during retention has only component tests. The first of them passed while the script failed, so `ContentChangeTest` was added. |
| `schema-changes.sql` | A stored quotient is compared through `trim_scale`. | The value is still exact, but its text differs from PostgreSQL's. That is a [documented cost](bugs/iceberg-numeric-is-string.md), and `DerivedNumericTest` checks the scale. |
| `ExpressionCompilerTest.keepsEpochBucketsOnLongs` | The epoch itself is exempt. | Far dates need 19 digits. The quotient and the product must still be longs, but no test checks that the division takes its vectorized path. |
| `CompleteResultTest`, interrupted `FETCH` | It accepts a closed cursor or the next row. | Neither skips a row. A suspended `FETCH` now finishes, so the earlier trigger is gone; a new test checks that position exactly. |
| `TransactionHistoryTest` | A retry may be refused with `0A000`. | Only a retry with a write without a key before a keyed write of the same row, since `697b097d`. Its other edits are stricter: an unknown write has an end, and no retry may store a row again. |

## As strict

| Test | Reason |
| --- | --- |
| `SafetyRuleTest`'s fsync rule, `LateAcknowledgementTest` | In a run without the rule, 12 of 20 seeds sealed below an entry that the old leader then acknowledged. With it, none did, and no acknowledgement followed the seal, so the removed assertion of one cannot hold. The random log simulation keeps its seeds and faults, but [no longer reaches this case](bugs/log-disks-are-not-scrubbed.md). |
| `LogScenarioTest` (`1ec180f6`) | It checks the request with the lowest position instead of the first reply. The seed, the times and the assertion are unchanged. |
| `ClusterClockTest` | The stub fails a new RPC method, which `ClockConfirmationTest` covers. No assertion changed. |
| `StoreOwnershipTest` | It deletes a marker that the record names, instead of any listed one. No assertion changed. |
| `ImportIntegrityTest` | A changed copy is now refused unless the policy decides. Four cases check the refusal, the unchanged rows and the final rows. |
| `iceberg-numeric-is-string.sh`, cases of `OpenSqlBugTest` | Ordinary tests replace them. `DerivedNumericTest` also checks the exact Iceberg type. |
| `ConditionalWriteTest` | An `UPDATE` with an expired cut now completes, which `RetryCompletionTest` checks. `INSERT ... SELECT` keeps the assertion. |
| `DebeziumEventsTest`, the restore tests | They follow new, documented refusals: a NULL decimal without the required setting, and a restore without log disks or `--allow-data-loss`. The row comparisons are unchanged. |

## Re-evaluation

A tester, which is a model, ran the five expectations of `WriteReevaluationTest` that `d26722f1` changed on PostgreSQL 15. All five new values are PostgreSQL's, and as strict.
Three old ones were serial results, and two were neither.

Another model reviewed two later changes of `ReevaluatedScanTest`. The upsert from `ORDER BY random() LIMIT 3` expects its source at the cut, instead of the serial result.
`repeatsTheRowsOfAnUnspecifiedLimit` therefore resets its rows before each statement; its assertion is unchanged.
The first is as strict, and matches PostgreSQL. The second was less strict, so `upsertRereadsItsOwnRow` now has a case with `LIMIT` and no order.

## Refused retries

`eccf9731` changed seven cases of `DestructiveCommitTest` from success to `0A000`. `37581ec6` extended the refusal, and did not edit that test. A model that wrote neither read the change.
The cases expect the same rows, but are weaker about completion: a retried copy with destructive DDL need no longer succeed, even if no other session has written.

| Test | Rows | No longer demanded |
| --- | --- | --- |
| `retriedPublicationKeepsItsTarget` | As strict: no row assertion changed. | That a retry with an unchanged source succeeds. Both retries now get `0A000`, so the case does not show that the second one's new row is detected. |
| `retriedCopyWithDestructiveDdlIsRefused`, five cases | The target is checked after both retries, but no longer after the first attempt. Neither version checks the source, so these cases do not show that a refusal leaves it unchanged. | That the message can be repeated. Each retry now starts with `DROP TABLE IF EXISTS first_copy`, so it is not the same message, and a work table left by a refusal goes unnoticed. The sixth case, with `DELETE`, must still succeed. |
| `interruptedMigrationIsCompletedByItsRemainingStatement` | Stricter: it also checks both columns after the refusal. | That the retry completes the migration. The client sends the remaining `DROP` itself. |

Another model checked `5a96c728`'s change of `SchemaCommitTest.retryDoesNotTruncateRowsThatItsFirstAttemptHasNotCopied` from `40001` to `0A000`, and found it as strict.

## From `6c8c0221` to `ae85d2ae`

A model that wrote none of these changes read their removed and changed test lines, including edits of tests that were added in between. Its runs were on 32 shared cores, at load averages of about 100 to 290.

| Eased, and repaired | Change | Repair |
| --- | --- | --- |
| `TableDemandTest` | `4fbdc1dc` overwrote the test that one view reads ahead for all with its cube. | Restored. It passed. |
| `AggregateHeapTest` | `6321936d` replaced an object of 1,100,000 keys by one with large values. | It has both. The restored case passed. |
| `RefreshRuleTest` | `62c8d780` removed a case that also passed without its fix. | Restored, since it checks answers. It passed. |

| Less strict, and kept | Change | Verdict |
| --- | --- | --- |
| `ViewHeapTest` | `affa2fa6` turned its skip into a failure, and removed its limit of 50 s. `b6d0fb05` raised the timeouts for workers and sessions from 1.5 s and 8 s to 1 min and 2 min. | It no longer shows that the panels succeed at the defaults. It failed without the fix. With the defaults it passed 3 of 3 runs, so the need is not shown, but three runs do not exclude a flaky test. |
| `LogReplyHeapTest` | `44e97112` turned its skips into failures, and raised two timeouts to 5 min. | The workload and heaps are unchanged. Both cases failed without the fix, with `OutOfMemoryError`. With the default timeouts, 1 of 2 runs of the first case failed with an unavailable shard, so success at the defaults is not established. |
| `MessageRollbackTest`, `DestructiveRetryTest` | `189c7f27` [undid a fix](bugs/failed-message-keeps-truncate.md). It removed 20 cases of a failed message and one of `ROLLBACK`, and the pipeline runs of three retries. | The bugs are open again, with known issues and four new expected failures. The removed cases are in `42fd0c1f`. |
| `CatalogGrowthTest` | `3047dc00` removed the expected failure that a version is small. | Versions are still large. The new tests check a refusal at a bound instead. |
| `DerivedNumericTest` | A stored quotient need not be an Iceberg decimal. | That is a known issue with an expected failure. Values that were refused must now be exact, and `schema-changes.sql` compares the text again. The case `round(x, count(*)::int)` is gone. |

| As strict | Reason |
| --- | --- |
| `CatalogGrowthTest`'s compression | The limit is an eighth of the encoded entry instead of the first version, which is now compressed too. |
| `DatabaseReplacementTest` | It follows the new name of a verified copy, and a new case checks that an unverified one is not installed. |
| `AggregateHeapTest`'s pivot and concurrent trees | The pivot has 800 columns instead of 200. The trees' test can now fail, and checks each outcome. It accepts `53200` if one query succeeds. |
| `GatewayHeapTest` | Equal texts are now shared, so its portals have distinct texts of the same size. |
| `EnsembleDivergenceTest`, `EnsembleScrubTest`, `ReevaluatedScanTest`, `SpillingQueryTest`, `WriteHeapTest` | They gain cases or lose expected-failure marks. Changed expectations of re-evaluation are [reviewed above](#re-evaluation). |
| `SchemaChangeTest` | `189c7f27` reverted its only change. |
| The simulation's `Tables` | Its files have the same content, and are not rewritten. No seed or fault changed. |
| `StoredSources`, `FakeSession`, `WireClient`, `AlteredRetryTest`, `EventProducerTest`, `OffloadStoreTest`, `PartitionHistoryTest`, the tests of views | They follow new signatures or move a helper. No assertion changed. |
| `OpenBugTest` | It had no script left to run. |

## After `ae85d2ae`

Two models that did not write these changes read them, and ran nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| `LargeQueryTest.wideValuesKillNoNode` | Two aggregates with long arguments gave `53200`, and are now split. They run on 9,000 and 600 rows instead of the whole table, and must be right. | It was weaker, with no full-size case. Now `wideValuesInEveryRowKillNoNode` runs both original statements until a timeout, and `aggregatesWideValuesOverTheWholeTable` checks whole-table results. |
| `AggregateHeapTest` | The subquery case ended the gateway in a full run, so it is an open bug again. | Weaker. It now checks the outcomes before it is skipped. |
| `WriteReevaluationTest` | Two cases changed the isolation level after a write, which is now `25001` as in PostgreSQL. They expect that, and unchanged rows. | As strict |
| `ReevaluatedScanTest` | One case failed by chance on [an open bug](bugs/uncorrelated-part-shares-random.md). It now reads the outer row twice, and an expected failure shows the bug. | Narrower alone; the bounds are unchanged. |

## Wide values: `3b68c886` and `88bfdd3d`

A model that wrote neither commit read them. Its runs were on 32 shared cores, at load averages of about 100 to 170.

| Test | Change | Verdict |
| --- | --- | --- |
| `WideResultHeapTest` | Its skips became assertions, and its deadline rose from 2 to 10 min. | Stricter, since the former deadline only skipped it. The workload and heaps are unchanged. Without the fix it failed in 1 of 1 runs, with the worker's `OutOfMemoryError`. |
| The same | `query.worker-timeout` rose from 1.5 s to 1 min. | Eased, so the default is restored. With it the test passed 2 of 2 runs, in 140 s and 117 s. |
| `LargeQueryTest` (read, not run) | It gains two tests. | As strict as at `cdba4a43` on surviving nodes: both original statements run on the whole table, and must end with one exact SQLSTATE. Whole-table results are now checked too. The statements end by a timeout of 5 s instead of `53200`, so what they do later is not tested. |
| `ScanSchedulerTest` | It gains a case. | As strict |

The eased timeout hid a weakness of the product, which is not fixed. While the fix was being written, one run with the default failed under a far higher load,
with `worker.poll ... no reply within 3000 ms`, which is a second attempt's timeout. `WorkerClient.prepareRetry` counts `query.retry-timeout` from a scan's first failure,
even if the next attempt then receives pages or waits its turn for longer than that. So two late replies over 30 s apart fail a query whose worker is alive. It gets an error, and no wrong result.
Two passes do not exclude that this fails the test on an overloaded machine. An untried fix is to restart that timeout whenever an attempt has received a reply, up to a bounded number of attempts.

## The other commits after `558f4a60`

A model that wrote none of these changes read their removed and changed test lines, and ran nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| `ReusedNameTest` | `9124df9c` replaced two tests that a write completes in a rotated table. It must now fail with `55006`. | Less strict on success, and kept: completing there [lost rows](bugs/started-write-escapes-name-guard.md). The retry must add no row, but the first attempt may leave any 1 to 99 of 100. |
| `DebeziumFidelityTest` | `621fc043` made the read of the case `equal_rows` that of an initial snapshot. It had a previous commit, as a blocking snapshot's read has. | Less strict, and kept. The assertions are unchanged, but after a blocking snapshot the source no longer detects two equal rows with one key, since that [gave false reports](bugs/debezium-restarted-snapshot-keeps-deleted-rows.md). The known issue of `DEFERRABLE` keys includes it. |
| `ReevaluatedScanTest`, `LateralRandomTest` | `eb214ccf` [undid a fix](bugs/exists-redraws-random-sample.md), and made that fix's cases expected failures. | As strict as at `558f4a60`. Each runs its cases in one loop, so those after the first failure do not run. |
| `AggregateHeapTest` | The subquery case is no longer skipped after `OutOfMemoryError`. | Stricter |
| `ConcurrentMessageTest` | The reload in a block lost its expected-failure mark, and must give `40001` and keep both rows. | Stricter |
| `DestructiveRetryTest`, `FirstBackupRestoreTest`, `MessageRollbackTest`, `RenameCommitTest` | Five tests lost their marks, with unchanged bodies. | Stricter |
| `PartitionHistoryTest`, `RebuiltTableRestoreTest` | They follow a new signature or move a method. | As strict |

## Debezium fails closed

| Test | Change |
| --- | --- |
| `DebeziumFidelityTest`, and three expected failures of `DebeziumEventsTest` | Deleted with the heuristics. `UpstreamCheckTest` and `DebeziumCheckTest` require that each of those tables and settings is refused. |
| `DebeziumSnapshotTest` | A repeated snapshot must give the right rows, or stop, where it had to be reported. |
| `DebeziumOrderTest`, `DebeziumSourceTest`, `KafkaMemoryTest`, `EventOrderTest` | Keys that move have positions, and deletes their events, as Debezium sends them. Cases that only timestamps ordered must now stop the source. |

## A Kafka batch is one commit

| Test | Change |
| --- | --- |
| `KafkaFencingTest` | No gateway can hang with a stored batch that the table lacks. It now hangs during a load; the pause must give exact offsets, `DROP` a prefix of each partition, and neither a later row. |
| `SourcePauseTest` | Replaced by `ProgressRegisterTest`, which also covers `DROP` and two attempts of one batch. |
| `KafkaSourceTest`, `KafkaMemoryTest`, `KafkaReportingTest` | A stored pending batch is finished by resuming the source. Batches that some shards have are in `ProgressRegisterTest`, because the log no longer writes them. |
| `FeedCrashTest` | It no longer expects a repeated batch in the log, and checks the exact counts. |
| `KafkaRestoreTest`, `KafkaBucketRestoreTest` | The source must continue exactly once, where it could lose its offsets. |

## Review of the atomic commit, Debezium and serving changes

A model that wrote none of these changes read the changed and removed lines of the fault, restore, retry, Kafka and serving tests, from `032aa99f` to `bbea3d8a`.
It ran no test. It ran the doubtful SQL cases on local clusters of both releases. Of the deleted tests of `sonmar-ingest`, and of `DebeziumFidelityTest`, it compared only the names.

These deleted cases still applied, and failed. `ae92e2bd` fixes each and has a test of it, which a second run on a cluster confirmed.

| Deleted case | At `213527d1` |
| --- | --- |
| `DestructiveCommitTest`, `MessageRollbackTest`: a copy, `CALL` and the removal of the source in one message | A concurrent row was lost, where `032aa99f` refused. |
| `DestructiveRetryTest`: the retry of a message with two transactions | It emptied a table and succeeded, where `032aa99f` refused. |
| `MessageIsolationTest`: an upsert from its own table in `REPEATABLE READ` | It lost an update, where `032aa99f` refused. |
| `MessageRollbackTest`: a retried upsert after a repeated `DELETE` that removed nothing | It failed with `55000`. |

These are less strict:

| Test | Verdict |
| --- | --- |
| `RetryCutTest`, deleted | Its watermark cases have counterparts only within one transaction. At `35edf771`, a retry with a `CALL` between the copy and the watermark advanced it past an uncopied row, where `032aa99f` refused. |
| `DestructiveRetryTest`, `OpenSqlBugTest` | The expected failures of a rebuild in a separate message and of a skipped statement's count in a block are deleted. The first still empties its table, as does a separate `DELETE` in another session, now with a warning; [no fix exists](transaction-retries.md). |
| `SafetyRuleTest`, the fenced follower | A script now catches the rule's removal, and `LateAcknowledgementTest` asserts more. But the random log simulation [missed it in about 700 seeds](simulation.md#with-a-commit-shard), against 83 before, so its new workload may miss similar faults. |
| `WriteHeapTest` | Its enlarged rows now fit, and must commit. Only `ConflictReplayTest` reaches the refusal, through a low request limit instead of a small heap. |
| `MonitoringTest` | One shard must have a position instead of all 16, since barriers take none. A wrong 0 for the others would pass. |
| `SchemaCommitTest.alternatesWritesAndTheChangesOfTheirColumns` | Its concurrent `UPDATE` became an `INSERT` of another key. The original now fails with `40001`. |
| `ConcurrentMessageTest`, `RenameCommitTest`, `DestructiveCommitTest`, `AtomicMessageTest` | A keyed reload or a rotation beside a writer, a write or import beside a rename or a dropped column, and 1.2 MB of DDL succeeded, and must now fail whole. None loses a row. |
| `FullDiskTest`, `KeyedWriter` | After the keys expire, 90% of an empty disk's count must fit instead of 1,000. Retries on a full disk have no parts, so a whole retry is not tested there. |
| `RestoreProofTest` | It checks no loss report for a proper subset of the disks that cannot replay from the backup's cut. Otherwise it is stricter: two shards, trims, and no loss with all disks. |
| `LateAcknowledgementTest`, `DataShardScenarioTest` | Their five cases have no counterpart for the commit shard. One slows only reads now, and one waits 200 ms for its repair. |
| `KafkaFencingTest`, `FeedCrashTest` | They no longer prove that a fault met an unfinished batch. `ProgressRegisterTest` scripts that. |
| `QueryAdmissionTest` | A shape's fifth concurrent query must wait instead of its first, since each shape has its own limit. |

The rest is as strict or stricter. The simulations keep their seed counts, fault periods and timeouts, and gain checks; the random log simulation always has a staging timeout of 1 s.
`StoredClusterTest` briefly accepted a refusal of old keys, which `8762bb5a` undid. `SnapshotEquivalenceTest` may run more steps, for the same nine snapshots.
`WorkerAssignmentTest` keeps its bounds, with reports of warm workers in place of timers. `LogScenarioTest` and `PartialFaultTest` also run against the commit shard, and `bench chaos` only gains streams and checks. The other deleted tests cover the completion of partial writes,
write locks and timers, which are gone. The other deleted expected failures of lost rows have passing counterparts.

## Two later changes

A model that wrote neither judged both as strict as before.

| Test | Verdict |
| --- | --- |
| `ColumnCacheTest` clears the reader's chunks before each read (`8a3d83f7`) | The read after the file's deletion can no longer hit the reader's cache. The test fails if the disk cache admits no scan, and if it admits every scan. |
| `SummaryTest` has a `summary.max-cell-fraction` of 0.95 instead of 0.6 (`c5f84152`) | That only admits summaries, and every comparison with a scan stays. At 0.6, `randomPanelsEqualTheirScans` gets no summary and times out; the other seven pass. `SummaryChooserTest` tests the limit, at its default. |

## Changes since release 0.4.0

A model that wrote none of them judged these by reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `bench chaos` (`VersionClient`) | The update of a key that it has deleted may be refused; the key must still have no row. | As strict for data. It accepts both outcomes, so it does not check the refusal. |
| `VersionColumnTest` | A stale partial update is now refused, and skipped only if no value is lost. | As strict against silent loss. The former expected failure is met by a refusal, which is another contract; the remaining case is an expected failure. |
| `SchemaEditorTest.materializedViewOfAnEarlierReleaseDependsOnNoSession` | The expected failure now expects a refusal. | Acceptable, although it no longer binds the view without whole rows. |
| `ViewRecoveryTest` | Only a view over history is computed before its first request if its saved state has expired. | It gives up a guarantee of speed, and no check of an answer. |
| `SegmentCellsTest` | `amount * store > 1` is now supported, and `amount * id > 1` is the unsupported case. | As strict. |
| `ConcurrentMessageTest`, `TokenExportTest`, `AtomicMessageTest` | A keyed reload commits beside inserts, and its `TRUNCATE` takes a barrier. | As strict: each case asserts the exact rows, or keeps `40001` with a write that reads. |
| `SummaryMaintainerTest` | A backfill keeps its other days beside an erasure. | Stricter. |
| `WorkerAssignmentTest`, `DeltaFanOutTest` | A failover moves one worker's views instead of its group's. | As strict for that design. Nothing bounds the length of `listViewOwners` after a loss. |
| `FullDiskTest.keysLeaveRoomForWritesWithoutAKey`, which is new | It was changed to wait for the staging timeout before it writes without a key. | Less strict than at first: it does not show those writes beside clients that keep retrying refused keys. |

Another model, which wrote none of them, read these six. A third made the repairs, and ran their mutations.

| Test | Change | Verdict |
| --- | --- | --- |
| `QueryAdmissionTest` | The oldest query starts first, and one that has waited a minute is refused instead of started. | As strict. In both versions, `onlyFixedCutsOvertakeAnOldBacklog` also passed with one queue. Its rerun now arrives last, and it fails with one queue. |
| `ObjectStoreAccessTest.renewsTheCredentialsOfAWebIdentity` | The renewal is asynchronous. | Slightly looser, as that requires: the new token may come at any time before the expiry. It fails without a renewal. |
| `SchemaEditorTest` | A stored `regclass` literal of an index now depends on its table, in place of the refusal, and one that names nothing is refused. | As strict. The accepted literal is checked for a view, formerly for a policy. |
| `DirectKeysTest.copyResumesTheChangesOfItsOriginal` | Unread changes no longer lose the cursor, which was the bug. A new method checks that a copy keeps them. | As strict. The one removed assertion stated the bug. |
| `MetadataHeapTest.userCannotTakeTheRoomInWhichASuperuserRecovers` | A role's setting may now have only 4,096 characters, so large and small views nearly fill the catalog before the user's settings are refused. | As strict. The assertions are unchanged, and need the guard. |
| `LongTailChangesTest.keepsMoreLateRowsBeyondTheSnapshot` | Its limit is lower. | Stricter, but without the doubled limit it compared 0 with 0. It now requires late rows, and fails with a factor of 1. |

That third model wrote none of the following changes, and read their differences from `8af69c95`.

| Test | Change | Verdict |
| --- | --- | --- |
| `SimulatedNetwork` | A link can have an added delay. | As strict. Only the new fault of late leaders sets one, and no random draw was added. |
| The log simulation's `Workload` | A barrier follows its version after a delay, and a writer that is refused for a missing barrier writes it. The final check of progress begins with a barrier. | The first two add interleavings, which a new checker covers. The third was weaker, since the final commit was never the first write after the faults. That barrier is now written only if the version has none. |
| `SimulatedObjectStore` | A 404 of a read has the code `NoSuchKey`. | As strict, and as S3 answers. No simulated fault gives a 404 without it. |
| `CorruptIndexRestoreTest` | Three new cases. | Stricter. The earlier cases are unchanged. |
| `FullDiskTest.keysLeaveRoomForWritesWithoutAKey` | It waits for the staging timeout. | The wait is needed: a refused part delays the trim by that minute, in which the test writes more than its disks hold. A new case has no wait, and retries a refused key after each of its slower writes. At 2.3 kB/s with 100 kB free, one write of 400 was refused. |

Of the tests that were less strict at release 0.4.0:

| Test | State |
| --- | --- |
| `LogSimulationTest` and the fenced follower | Restored: its seeds with late leaders catch the rule's removal. |
| `FullDiskTest`'s whole retry | It is now refused on the full disk, and a duplicate after the trim. The count of keys after their expiry is still relative. |
| The deleted expected failures of retries and of unchecked Debezium sources | `SeveralTransactionRetryTest` and `DebeziumFidelityTest` have such cases again, judged by their names. |
| `LateAcknowledgementTest`, `DataShardScenarioTest`, `RestoreProofTest`, `KafkaFencingTest`, `FeedCrashTest`, and the raised timeouts of `ViewHeapTest`, `LogReplyHeapTest` and `PartialFaultTest` | Not restored. |

Two further models read the later changes, and ran none of the tests:

| Change | Verdict |
| --- | --- |
| The repairs above | Stricter. |
| `bench chaos` imports files | Stricter. Its imports are exempt from the rule that half of the operations succeed, and a check of their table that times out during the faults is dropped. |
| `bench chaos` sends only valid inserts of orders; a seventh had always failed with `42703` | As strict. A seed's operations on orders differ. |
| The simulation hides the JVM's uptime | As strict in its checks. No simulated worker counts as recently started by its uptime any more. |
| The simulation of erasures, `MERGE`, summaries and policies | Stricter; the first workload is unchanged. |
| `SharedViewTest.stepAfterACanceledOneFollowsTheRunningStepBeforeIt` steps by 7, 8 and 9 s, since steps of over 10 s now run one at a time | As strict, with the same interleaving. |

No second model has reviewed `LongTailSummaryTest`, whose two expected failures now also count a summary's read of half the tail as a scan.
