package com.sonmar.log.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.log.restore.RestoreProtocol.StoredRun;
import com.sonmar.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChainBuilderTest {
    private static final List<Replica> NODES = IntStream.range(0, 3)
            .mapToObj(index -> new Replica("log-" + index, 1, index, "zone", new NodeAddress("localhost", index)))
            .toList();
    private static final ShardRecord FIRST_EPOCH = ShardRecord.createFirst(0, 0, NODES);
    private static final ShardRecord SECOND_EPOCH = FIRST_EPOCH.withNextEpoch(10, NODES, NODES);

    @Test
    void disksCompleteEachOtherAndATornWriteIsIgnored() {
        RecoveredShard shard = buildChain(
                0,
                createDisk(0, FIRST_EPOCH, createRange(1, 0, 4), createRange(1, 5, 9)),
                createDisk(1, FIRST_EPOCH, createRange(1, 0, 7), createRange(1, 11, 12)),
                createDisk(2, FIRST_EPOCH));

        assertThat(shard.epochs()).containsExactly(new SealedEpoch(1, 0, 9));
        assertThat(shard.lossReason()).isNull();
    }

    @Test
    void entriesBeyondASealedEndStayUncommitted() {
        RecoveredShard shard = buildChain(
                0,
                createDisk(0, FIRST_EPOCH, createRange(1, 0, 13)),
                createDisk(1, SECOND_EPOCH, createRange(1, 0, 10)));

        assertThat(shard.epochs()).containsExactly(new SealedEpoch(1, 0, 10));
        assertThat(shard.nextEpoch()).isEqualTo(3);
        assertThat(shard.lossReason()).isNull();
    }

    @Test
    void epochAfterTheStoredRecordReplacesTheUncommittedEntriesOfItsPredecessor() {
        RecoveredShard shard = buildChain(
                2,
                createDisk(0, FIRST_EPOCH, createRange(1, 0, 15)),
                createDisk(1, FIRST_EPOCH, createRange(1, 0, 10), createRange(2, 10, 14), createRange(3, 10, 12)),
                createDisk(2, FIRST_EPOCH, createRange(3, 10, 12)));

        assertThat(shard.epochs()).containsExactly(new SealedEpoch(1, 0, 10), new SealedEpoch(3, 10, 12));
        assertThat(shard.lossReason()).isNull();
    }

    @Test
    void chainStartsAtAnInferredStartThatATrimMayHaveMoved() {
        RecoveredShard shard = buildChain(
                14,
                createDisk(0, FIRST_EPOCH, createRange(1, 0, 13)),
                createDisk(1, FIRST_EPOCH, createRange(2, 12, 20)));

        assertThat(shard.epochs()).containsExactly(new SealedEpoch(2, 12, 20));
    }

    @Test
    void possibleLossIsReported() {
        assertThat(buildChain(0, createDisk(1, FIRST_EPOCH, createRange(1, 0, 5)))
                        .lossReason())
                .isEqualTo("the disks of [log-0, log-2] are absent");
        assertThat(buildChain(0, createDisk(0, SECOND_EPOCH, createRange(1, 0, 8)), createDisk(1, SECOND_EPOCH))
                        .lossReason())
                .isEqualTo("no disk has the entry at position 8");
        assertThat(buildChain(
                                0,
                                createDisk(0, FIRST_EPOCH, createRange(1, 0, 4), createRange(1, 5, 9)),
                                createDisk(1, FIRST_EPOCH))
                        .lossReason())
                .isEqualTo("no disk has the entry at position 4");
    }

    @Test
    void keyRunsThatTheRecordLacksAreRecoveredUpToTheEndOfTheChain() {
        RecoveredShard shard = buildChain(
                40,
                createKeyDisk(0, createRun(0), createRun(1, 2L), createRun(2, 4L), createRun(3), createRun(4)),
                createKeyDisk(1, createRun(2, 5L)));

        assertThat(shard.keys()).isEqualTo(new KeyManifest(40, 3, List.of(new KeyManifest.BlockRange(1, 4, 8))));
    }

    private static Inventory createKeyDisk(int nodeIndex, StoredRun... runs) {
        return new Inventory(
                NODES.get(nodeIndex),
                List.of(FIRST_EPOCH),
                List.of(),
                List.of(runs),
                List.of(),
                List.of(),
                Map.of(),
                null);
    }

    /** Each run has 10 positions and 2 blocks. */
    private static StoredRun createRun(long index, Long... missingBlockIndexes) {
        return new StoredRun(
                0, new KeyRun(10 * index, 10 * index + 10, 1, 2 * index, 2, index), List.of(missingBlockIndexes));
    }

    private static RecoveredShard buildChain(long neededPosition, Inventory... disks) {
        return new ChainBuilder(0, List.of(disks)).buildChain(neededPosition);
    }

    private static Inventory createDisk(int nodeIndex, ShardRecord record, EntryRange... ranges) {
        return new Inventory(
                NODES.get(nodeIndex),
                List.of(record),
                List.of(ranges),
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                null);
    }

    private static EntryRange createRange(long epoch, long startPosition, long endPosition) {
        return new EntryRange(0, epoch, startPosition, endPosition);
    }
}
