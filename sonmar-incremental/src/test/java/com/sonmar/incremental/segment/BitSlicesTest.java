package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.incremental.time.TimeRanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BitSlicesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 8, 9, 20, 63, 64})
    void selectsTheRowsWithinAnyRanges(int bitWidth) {
        Random random = new Random(bitWidth);
        for (int rowCount : new int[] {1, 63, 64, 65, 1001, Batch.TARGET_ROW_COUNT}) {
            long base = bitWidth < 60 ? random.nextInt() : 0;
            long[] values = random.longs(rowCount)
                    .map(bits -> bitWidth == 0 ? base : base + (bits >> -bitWidth))
                    .toArray();
            BitSlices slices = BitSlices.create(values, rowCount);
            for (int round = 0; round < 50; round++) {
                long[] boundaries = LongStream.generate(() -> values[random.nextInt(rowCount)] + random.nextInt(3) - 1)
                        .limit(6)
                        .sorted()
                        .distinct()
                        .toArray();
                TimeRanges ranges = new TimeRanges(Arrays.copyOf(boundaries, boundaries.length & -2));
                BitSet expected = new BitSet();
                IntStream.range(0, rowCount).filter(row -> row % 7 != 1).forEach(expected::set);
                long[] words = expected.toLongArray();
                IntStream.range(0, rowCount)
                        .filter(row -> !ranges.contains(values[row]))
                        .forEach(expected::clear);

                slices.retainRows(ranges, words, words.length, ArrayPool.createAllocating());

                int[] selected = new int[Long.SIZE * words.length];
                int count = SimdKernels.selectBits(words, words.length, selected);
                assertThat(Arrays.copyOf(selected, count))
                        .isEqualTo(expected.stream().toArray());
            }
        }
    }
}
