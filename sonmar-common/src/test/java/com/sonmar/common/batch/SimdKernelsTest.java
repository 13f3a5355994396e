package com.sonmar.common.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimdKernelsTest {
    private static final long[] EDGES = {
        Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 5, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 63, 512, 1001})
    void rangeSelectionEqualsComparisons(int count) {
        long[] values = random.ints(count, 0, EDGES.length)
                .mapToLong(index -> EDGES[index])
                .toArray();
        for (long first : EDGES) {
            for (long last : EDGES) {
                int[] selected = new int[count];
                assertThat(Arrays.copyOf(selected, SimdKernels.selectRange(values, count, first, last, selected)))
                        .isEqualTo(IntStream.range(0, count)
                                .filter(row -> first <= last
                                        ? values[row] >= first && values[row] <= last
                                        : values[row] >= first || values[row] <= last)
                                .toArray());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, -1, Integer.MIN_VALUE, 0x1234_5678})
    void memberSelectionEqualsBitTests(int members) {
        int[] values = random.ints(1001, 0, Integer.SIZE).toArray();
        int[] selected = new int[values.length];
        assertThat(Arrays.copyOf(selected, SimdKernels.selectMembers(values, values.length, members, selected)))
                .isEqualTo(IntStream.range(0, values.length)
                        .filter(row -> (members & 1 << values[row]) != 0)
                        .toArray());
    }
}
