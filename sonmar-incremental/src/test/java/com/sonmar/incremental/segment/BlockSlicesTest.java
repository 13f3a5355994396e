package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdSlices;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.request.Medium;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockSlicesTest {
    private static final int TIME_COLUMN = 0;
    private static final int VALUE_COLUMN = 1;

    /** Both columns have the same values. The slices of the time column lack the low bits. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 8, 9, 20, 26, 32, 33, 63, 64})
    void selectsAndSumsTheRowsWithinAnyRange(int bitWidth, @TempDir Path directory) {
        Random random = new Random(bitWidth);
        SegmentWriter writer = new SegmentWriter(
                new SegmentLayout(
                        List.of(TIME_COLUMN, VALUE_COLUMN),
                        List.of(DataType.BIGINT, DataType.BIGINT),
                        TIME_COLUMN,
                        SegmentLayout.NONE,
                        List.of()),
                new SpillableMemory(1 << 24, directory),
                Medium.MEMORY);
        ColumnIndexes indexes = new ColumnIndexes(1 << 24);
        for (int rowCount : new int[] {1, 63, 64, 65, 1001, Batch.TARGET_ROW_COUNT}) {
            long base = bitWidth < 60 ? random.nextLong() >> 4 : 0;
            long[] values = random.longs(rowCount)
                    .map(bits -> bitWidth == 0 ? base : base + (bits >> -bitWidth))
                    .toArray();
            Segment segment = writer.writeSegments(
                            List.of(EncodedBatch.of(Batch.of(LongVector.of(values), LongVector.of(values)))), false)
                    .getFirst();
            for (int round = 0; round < 50; round++) {
                BlockSlices block = new BlockSlices(segment, indexes, ArrayPool.createRecycling());
                block.openBlock(0);
                checkRange(
                        block,
                        values,
                        round % 5 == 0 ? Long.MIN_VALUE : values[random.nextInt(rowCount)] + random.nextInt(3) - 1,
                        round % 7 == 0 ? Long.MAX_VALUE : values[random.nextInt(rowCount)] + random.nextInt(3) - 1);
            }
        }
    }

    private static void checkRange(BlockSlices block, long[] values, long first, long last) {
        BitSet candidates = new BitSet();
        IntStream.range(0, values.length)
                .filter(row -> row % 7 != 1 && row / 600 != 2)
                .forEach(candidates::set);
        long[] source = Arrays.copyOf(candidates.toLongArray(), SimdSlices.WORD_COUNT);
        int[] expectedRows = candidates.stream()
                .filter(row -> values[row] >= first && values[row] <= last)
                .toArray();
        long origin = values[0];
        long[] distances = Arrays.stream(expectedRows)
                .mapToLong(row -> values[row] - origin)
                .toArray();
        long[] selected = BlockSlices.createBitmap();
        for (int column : List.of(TIME_COLUMN, VALUE_COLUMN)) {
            Arrays.fill(selected, 0);
            block.selectRange(column, first, last, source, selected);
            assertThat(BitSet.valueOf(selected).stream().toArray()).isEqualTo(expectedRows);
        }
        long sum = block.sumDistances(VALUE_COLUMN, origin, selected, distances.length);
        assertThat(sum).isEqualTo(Arrays.stream(distances).sum());
        assertThat(block.sumSquaredDistances(VALUE_COLUMN, origin, selected, distances.length, sum))
                .isEqualTo(Arrays.stream(distances).map(value -> value * value).sum());
    }
}
