package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.request.Medium;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnIndexesTest {
    /** Each column has 13 slices of 1 KiB, so the limit holds two. */
    @Test
    void retainsRepeatedlyReadColumnsAndEvictsTheOldestBeyondTheLimit(@TempDir Path directory) {
        Segment segment = writeSegment(directory);
        ColumnIndexes indexes = new ColumnIndexes(30 << 10);
        for (int column : segment.layout().columns()) {
            assertThat(indexes.findBlocks(segment, column)).isNull();
            assertThat(indexes.findBlocks(segment, column)).isNull();
            assertThat(indexes.findBlocks(segment, column)).isNotNull();
        }
        assertThat(indexes.findBlocks(segment, 0)).isNull();
        assertThat(indexes.findBlocks(segment, 1)).isNotNull();
        assertThat(indexes.findBlocks(segment, 2)).isNotNull();
    }

    @Test
    void repeatedPassesOverMoreColumnsThanFitKeepTheRetainedOnes(@TempDir Path directory) {
        Segment segment = writeSegment(directory);
        ColumnIndexes indexes = new ColumnIndexes(30 << 10);
        int hitCount = 0;

        for (int pass = 0; pass < 12; pass++) {
            for (int column : segment.layout().columns()) {
                hitCount += indexes.findBlocks(segment, column) == null ? 0 : 1;
            }
        }

        assertThat(hitCount).isEqualTo(2 * 10);
    }

    private static Segment writeSegment(Path directory) {
        LongVector values =
                LongVector.of(LongStream.range(0, Batch.TARGET_ROW_COUNT).toArray());
        SegmentLayout layout = new SegmentLayout(
                List.of(0, 1, 2),
                List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT),
                SegmentLayout.NONE,
                SegmentLayout.NONE,
                List.of());
        return new SegmentWriter(layout, new SpillableMemory(1 << 24, directory), Medium.MEMORY)
                .writeSegments(List.of(EncodedBatch.of(Batch.of(values, values, values))), false)
                .getFirst();
    }
}
