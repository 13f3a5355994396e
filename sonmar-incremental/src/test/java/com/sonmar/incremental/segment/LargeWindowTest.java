package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window of the log that exceeds one batch, in which every key changes twice. */
class LargeWindowTest extends StoreFixture {
    private static final int ROW_COUNT = 9 * Batch.TARGET_ROW_COUNT;

    private Positions start;

    @BeforeEach
    void updateAllRows() {
        upsertRecentRows(0, ROW_COUNT);
        start = tables.getPositions();
        store.getChanges().readUpTo(start);
        checkQuery(TOTALS, start);
        upsertRecentRows(0, ROW_COUNT);
        upsertRecentRows(0, ROW_COUNT);
    }

    @Test
    void readsTheSameRowsInBatchesOfOneChunk() {
        ChangeSet set = readSet(Long.MAX_VALUE);

        assertThat(set.segments()).allMatch(segment -> segment.rowCount() <= Batch.TARGET_ROW_COUNT);
        List<SegmentRead> reads = set.segments().stream()
                .map(segment -> new SegmentRead(segment, segment.isRemoval(), TimeRanges.ALL, null))
                .toList();
        assertThat(Segment.countRows(set.segments())).isEqualTo(4L * ROW_COUNT);
        foldReads(reads.reversed());
        checkAllCuts(TOTALS);
        assertThat(MemoryTree.PROCESS.getAccount(MemoryUse.CHANGE_BATCHES).getUsedBytes())
                .isZero();
    }

    @Test
    void discardsAWindowBeyondTheLimitOfChanges() {
        ChangeSet set = readSet(ROW_COUNT);

        assertThat(set.segments()).isEmpty();
        assertThat(set.discardedTimes()).isEqualTo(TimeRanges.ALL);
    }

    private ChangeSet readSet(long maxSetBytes) {
        return new ChangeSetReader(store.getSource(), () -> TimeRanges.ALL, maxSetBytes, 1)
                .readSet(
                        store.getSource().getCut(),
                        new LogWindow(start, tables.getPositions()),
                        List.of(),
                        TimeRanges.ALL);
    }

    private void foldReads(List<SegmentRead> reads) {
        StoreSource source = store.getSource();
        List<Partition> loaded = listPartitions();
        PartitionWriter writer = new PartitionWriter(
                source.createWriter(
                        SegmentLayout.appendShardColumn(loaded.getFirst().columns())),
                source.getContext().scheduler(),
                new BitSet(),
                true,
                2 * Batch.TARGET_ROW_COUNT);
        store.getPartitions()
                .putPartitions(writer.addReads(loaded, reads, tables.getPositions()).stream()
                        .flatMap(List::stream)
                        .toList());
    }
}
