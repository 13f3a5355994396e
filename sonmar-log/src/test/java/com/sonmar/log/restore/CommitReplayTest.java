package com.sonmar.log.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two data shards, and one disk with records whose indexes are their list indexes. */
class CommitReplayTest {
    private static final int COMMIT_SHARD = 2;
    private static final Replica NODE = new Replica("log-1", 1, 1, "", new NodeAddress("log-1", 1));
    private static final Barrier NO_BARRIER = new Barrier(0, Barrier.NO_COMMIT_ID, new byte[0]);

    private final List<CommitRecord> records = new ArrayList<>();
    private final List<ShardRecord> shardRecords = new ArrayList<>(IntStream.rangeClosed(0, COMMIT_SHARD)
            .mapToObj(shard -> ShardRecord.createFirst(shard, 0, List.of(NODE)))
            .toList());

    /** Each of four transfers has a part in both shards. The second and the fourth also change the catalog. */
    @BeforeEach
    void addRecords() {
        records.add(createRecord(
                0, List.of(), List.of(), new CommitRecord.Retention(true, List.of(0L, 0L), Map.of(), List.of())));
        for (int index = 0; index < 4; index++) {
            records.add(createRecord(
                    index + 1,
                    List.of(createPart(0, index), createPart(1, index)),
                    index % 2 == 1 ? List.of(createBarrier(index)) : List.of(),
                    CommitRecord.Retention.NONE));
        }
    }

    @Test
    void continuesTheBackupWithAllRecordsAndBarriers() {
        RecoveredLog log = replayRecords(1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 4))
                .orElseThrow();

        assertThat(log.lossReason()).isNull();
        assertThat(log.startPositions()).containsExactly(0L, 0L);
        assertThat(log.endPositions()).containsExactly(4L, 4L);
        assertThat(log.commits()).map(CommitCopy::getVersion).containsExactly(1L, 3L);
    }

    @Test
    void stopsBeforeTheFirstMissingPartAndOmitsLaterBarriers() {
        RecoveredLog log = replayRecords(
                        1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 2), new EntryRange(1, 1, 3, 4))
                .orElseThrow();

        assertThat(log.lossReason()).contains("part at index 2 of shard 1");
        assertThat(log.endPositions()).containsExactly(2L, 2L);
        assertThat(log.shards().get(COMMIT_SHARD).endPosition()).isEqualTo(3);
        assertThat(log.commits()).map(CommitCopy::getVersion).containsExactly(1L);
    }

    @Test
    void entryOfAnotherEpochIsNotThePart() {
        RecoveredLog log = replayRecords(
                        1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 3), new EntryRange(1, 2, 3, 4))
                .orElseThrow();

        assertThat(log.endPositions()).containsExactly(3L, 3L);
    }

    @Test
    void partBeforeTheBackupComesFromTheObjectStore() {
        RecoveredLog log = replayRecords(1, new EntryRange(0, 1, 1, 4), new EntryRange(1, 1, 0, 4))
                .orElseThrow();

        assertThat(log.lossReason()).isNull();
        assertThat(log.startPositions()).containsExactly(1L, 1L);
        assertThat(log.endPositions()).containsExactly(4L, 4L);
    }

    /** A deposed leader has stored the last record, whose pending change was then aborted. */
    @Test
    void recordAfterItsEpochsEndBringsNothing() {
        shardRecords.set(COMMIT_SHARD, shardRecords.get(COMMIT_SHARD).withNextEpoch(4, List.of(NODE), List.of(NODE)));

        RecoveredLog log = replayRecords(1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 4))
                .orElseThrow();

        assertThat(log.endPositions()).containsExactly(3L, 3L);
        assertThat(log.commits()).map(CommitCopy::getVersion).containsExactly(1L);
    }

    @Test
    void emptyBarrierOfAnAbortedChangeBringsNothing() {
        records.add(createRecord(
                4, List.of(), List.of(new Barrier(9, Barrier.NO_COMMIT_ID, new byte[0])), CommitRecord.Retention.NONE));

        assertThat(replayRecords(1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 4))
                        .orElseThrow()
                        .commits())
                .map(CommitCopy::getVersion)
                .containsExactly(1L, 3L);
    }

    @Test
    void stopsBeforeAFloorAboveTheEndOfItsShard() {
        records.add(createRecord(
                4, List.of(), List.of(), new CommitRecord.Retention(false, List.of(), Map.of(0, 6L), List.of())));

        RecoveredLog log = replayRecords(1, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 4))
                .orElseThrow();

        assertThat(log.shards().get(COMMIT_SHARD).endPosition()).isEqualTo(5);
    }

    /** Release 0.4.0 wrote such records. */
    @Test
    void keepsAPartThatPrecedesItsBarrierOnlyWithThatBarrier() {
        CommitRecord.Part earlyPart = new CommitRecord.Part(new StagedPart(0, 1, 4, 1), 7);
        records.add(createRecord(5, List.of(earlyPart, createPart(1, 4)), List.of(), CommitRecord.Retention.NONE));
        EntryRange[] dataRanges = {new EntryRange(0, 1, 0, 5), new EntryRange(1, 1, 0, 5)};

        RecoveredLog withoutBarrier = replayRecords(1, dataRanges).orElseThrow();
        records.add(createRecord(5, List.of(), List.of(createBarrier(7)), CommitRecord.Retention.NONE));
        RecoveredLog withBarrier = replayRecords(1, dataRanges).orElseThrow();

        assertThat(withoutBarrier.lossReason()).contains("no restored barrier has catalog version 7");
        assertThat(withoutBarrier.endPositions()).containsExactly(4L, 4L);
        assertThat(withBarrier.lossReason()).isNull();
        assertThat(withBarrier.endPositions()).containsExactly(5L, 5L);
    }

    @Test
    void disksThatEndBeforeTheBackupAreNotUsed() {
        assertThat(replayRecords(5, new EntryRange(0, 1, 0, 4), new EntryRange(1, 1, 0, 4)))
                .isEmpty();
    }

    private Optional<RecoveredLog> replayRecords(long backupPosition, EntryRange... dataRanges) {
        List<EntryRange> ranges = new ArrayList<>(List.of(dataRanges));
        ranges.add(new EntryRange(COMMIT_SHARD, 1, 0, records.size()));
        Inventory disk =
                new Inventory(NODE, shardRecords, ranges, List.of(), List.of(), List.of(), Map.of(), COMMIT_SHARD);
        CatalogBackup backup = new CatalogBackup(new ClusterInfo("cluster", 2), List.of())
                .withCut(new CatalogBackup.LogCut(List.of(backupPosition, backupPosition), List.of(), false));
        return new CommitReplay(
                        backup,
                        List.of(disk),
                        (_, range) -> List.of(CommitRecordCodec.encodeEntry(records.get((int) range.startPosition()))))
                .replayRecords();
    }

    private CommitRecord createRecord(
            long position, List<CommitRecord.Part> parts, List<Barrier> barriers, CommitRecord.Retention retention) {
        Barrier lastBarrier = records.isEmpty() ? NO_BARRIER : records.getLast().lastBarrier();
        return new CommitRecord(
                List.of(position, position),
                barriers.isEmpty() ? lastBarrier : barriers.getLast(),
                parts,
                List.of(),
                List.of(),
                List.of(),
                barriers,
                retention);
    }

    private static CommitRecord.Part createPart(int shard, long index) {
        return new CommitRecord.Part(new StagedPart(shard, 1, index, 1), 0);
    }

    private static Barrier createBarrier(long version) {
        return new Barrier(
                version,
                version,
                CatalogCommitter.encodeCommit(new CommitCopy(
                        List.of(new CatalogBackup.Version(version, version, CatalogEdit.NONE)), List.of())));
    }
}
