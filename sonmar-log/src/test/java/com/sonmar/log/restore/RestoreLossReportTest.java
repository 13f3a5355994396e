package com.sonmar.log.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.log.restore.RestoreProtocol.StoredRun;
import com.sonmar.rpc.NodeAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A recovered shard reports every loss that its disks cannot rule out. */
class RestoreLossReportTest {
    private static final List<Replica> NODES = IntStream.range(0, 4)
            .mapToObj(index -> new Replica("log-" + index, 1, index, "zone", new NodeAddress("localhost", index)))
            .toList();
    private static final ShardRecord THREE_REPLICAS = ShardRecord.createFirst(0, 0, NODES.subList(0, 3));
    private static final ShardRecord TWO_REPLICAS =
            THREE_REPLICAS.withNextEpoch(50, NODES.subList(0, 2), NODES.subList(0, 2));

    @Test
    void oneDiskOfAnEpochWithTwoReplicasMayBeStale() {
        assertThat(buildChain(TWO_REPLICAS, 0).lossReason()).isEqualTo("the disks of [log-1, log-2] are absent");
        assertThat(buildChain(TWO_REPLICAS.withoutFormerReplicas(), 0).lossReason())
                .contains("[log-1]");
    }

    @Test
    void twoAbsentNodesMayHaveContinuedAnEpochWithTwoReplicas() {
        assertThat(buildChain(TWO_REPLICAS, 0, 3).lossReason()).isEqualTo("the disks of [log-1, log-2] are absent");
    }

    @Test
    void twoOfThreeDisksCompleteAnEpochWithTwoReplicas() {
        assertThat(buildChain(TWO_REPLICAS, 0, 1).lossReason()).isNull();
        assertThat(buildChain(TWO_REPLICAS, 0, 2).lossReason()).isNull();
    }

    @Test
    void oneDiskWithTheRecordOfARestoreMayBeStale() {
        ShardRecord restored = buildChain(THREE_REPLICAS, 0, 1, 2).toRecord(NODES.subList(0, 3));

        assertThat(buildChain(restored, 0).lossReason()).isNotNull();
        assertThat(buildChain(restored, 1).lossReason()).isNotNull();
        assertThat(buildChain(restored, 1, 2).lossReason()).isNull();
    }

    /** The seal may have added the fourth node, which then acknowledged entries together with the absent replica. */
    @Test
    void twoAbsentNodesMayHaveContinuedAClaimedEpoch() {
        ShardRecord record = THREE_REPLICAS.withNextEpoch(50, NODES, NODES.subList(0, 3));
        ShardRecord claimed = record.withClaimant(NODES.get(2));

        assertThat(buildChain(claimed, 0, 1).lossReason()).isEqualTo("the disks of [log-2, log-3] are absent");
        assertThat(buildChain(claimed, 0, 1, 3).lossReason()).isNull();
    }

    /** The first node was down, and the second stopped or was full before it had copied the claimed record. */
    @Test
    void twoAbsentNodesMayHaveContinuedAnEpochWhoseClaimIsOnNoDisk() {
        ShardRecord record = THREE_REPLICAS.withNextEpoch(50, NODES, NODES.subList(0, 3));

        assertThat(buildChain(record, 0, 1).lossReason()).isNotNull();
    }

    @Test
    void soleHolderOfARestoreMayHaveAddedAnyNodes() {
        ShardRecord restored = buildChain(THREE_REPLICAS, 0).toRecord(NODES.subList(0, 1));

        assertThat(buildChain(restored, 1, 2).lossReason()).isEqualTo("the disks of [log-0] are absent");
    }

    @Test
    void missingBlockOfUnexpiredKeysIsReported() {
        ShardRecord record =
                THREE_REPLICAS.withKeys(new KeyManifest(40, 0, List.of(new KeyManifest.BlockRange(1, 2, 4))));

        assertThat(hasLostKeys(record, 2, 3)).isFalse();
        assertThat(hasLostKeys(record, 0, 2, 3, 4)).isFalse();
        assertThat(hasLostKeys(record, 2)).isTrue();
        assertThat(hasLostKeys(record, 3)).isTrue();
        assertThat(hasLostKeys(record)).isTrue();
        assertThat(hasLostKeys(THREE_REPLICAS, 0, 1)).isFalse();
        assertThat(hasLostKeys(THREE_REPLICAS, 0, 2)).isTrue();
    }

    /** Each run has 10 positions and one block. */
    private static boolean hasLostKeys(ShardRecord record, int... storedBlockIndexes) {
        List<StoredRun> runs = Arrays.stream(storedBlockIndexes)
                .mapToObj(
                        index -> new StoredRun(0, new KeyRun(10L * index, 10L * index + 10, 1, index, 1, 0), List.of()))
                .toList();
        return buildChain(record, runs, 0, 1).hasLostKeys();
    }

    private static RecoveredShard buildChain(ShardRecord record, int... nodeIndexes) {
        return buildChain(record, List.of(), nodeIndexes);
    }

    private static RecoveredShard buildChain(ShardRecord record, List<StoredRun> runs, int... nodeIndexes) {
        List<Inventory> disks = Arrays.stream(nodeIndexes)
                .mapToObj(index -> new Inventory(
                        NODES.get(index),
                        List.of(record),
                        List.of(new EntryRange(0, 1, 0, 50)),
                        runs,
                        List.of(),
                        List.of(),
                        Map.of(),
                        null))
                .toList();
        return new ChainBuilder(0, disks).buildChain(0);
    }
}
