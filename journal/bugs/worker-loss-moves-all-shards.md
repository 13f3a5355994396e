# The loss or restart of a worker moved the shards of its whole group

**Found by** a developer, which is a model, in [a run at full size](../recovery-at-full-size.md#faults).

**How it showed.** Panels failed for 120 s after the loss of one worker in each group, for 60 s after their return, and during a rolling restart.

**Cause.** A group divided its shards again at each change of its members, and served only while it held all of them. `/health` passed before a new process had taken its work back.

**Fix and cost.** [A failover moves one worker's work](../worker-failover.md).

**Test.** `WorkerAssignmentTest.lossAndReturnOfAWorkerMoveOnlyItsOwnShards` and `groupsServeEachOthersLostShardsAndViews`, `DeltaHedgeTest.replicaAnswersForALostWorker`,
`ShardOwnershipTest.takesASlotOverOnlyAfterItsDelay` and `isUnhealthyUntilItsRampHasEnded`, and `CacheClientTest.refreshesOnAColdStandbyWhileTheWarmOwnerIsUnresponsive`.
