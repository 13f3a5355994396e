# Where the metadata waits or refuses

Four known issues were examined for a fix. Each stays, because the alternatives can lose acknowledged data.

## One metadata node is lost, and another restarts

A and C acknowledge a write while B lags. C is lost, and A restarts with an old disk, which the fault model allows. A and B now have exactly the state
that they would have if the write had never happened and A's disk were current. A rule that starts them in the second history loses the write in
the first. B cannot vouch for A even if it kept running, since A and C commit without it. A fix needs a witness outside the three disks.

Test: `EnsembleRecoveryTest.damagedAndLaggingServersDoNotRollBackAWrite`.

## The leader has diverged under an earlier release

Both followers see a digest that differs from the leader's, and stop. The digest does not say which side is right. If the leader wins, what its tree
lacks is lost. If the followers win, they may have skipped acknowledged transactions that were valid only on the leader's tree, such as a second
creation of one catalog version. So nothing is overwritten, and a restore rebuilds the catalog from the log disks.

Test: `RestartGuardTest.serverDoesNotOverwriteTwoThatHaveDivergedFromIt`.

## A busy Kafka source after a restore from the bucket alone

The bucket's copy of each shard ends at its own position, possibly inside a batch, and its rows name no Kafka offset. Continuing from the stored
offsets repeats rows, and any later offsets may skip some. So the restore names the source, which then loads nothing. This holds for the present
format: batch sequence numbers in snapshots and offloaded segments might remove the limit, and were not tried.

Test: `KafkaRestoreTest`.

## A rerun fails within `cut.retention`

`HorizonAdvancer` uses the median of the metadata nodes' clocks, so a jump of the leader's clock expires nothing (`ClusterClockTest`). Without a
metadata quorum, `58000` remains: a saved cut and a pin of an older version are writes, and without them expiry on the quorum's side may delete
what they need. Versions that a gateway has pinned are still served (`PinRegistryTest.coveredVersionsAreServedWithoutAQuorum`).
