package com.sonmar.common.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimdSelectionsTest {
    private static final int ROW_COUNT = 3001;

    /** The gaps end runs of near rows, and the last row is at the end of the array. */
    @Test
    void unpacksSelectedRowsOfEveryWidth() {
        Random random = new Random(1);
        for (int width = 1; width <= SimdKernels.MAX_UNALIGNED_WIDTH; width++) {
            byte[] bytes = new byte[3 + ROW_COUNT * width / Byte.SIZE + Long.BYTES];
            random.nextBytes(bytes);
            int[] rows = IntStream.range(0, ROW_COUNT)
                    .filter(row -> row % 700 < 600 && random.nextInt(8) > row / 1000)
                    .toArray();
            long[] longs = new long[rows.length];
            int[] ints = new int[rows.length];
            int intWidth = Math.min(width, 21);
            SimdSelections.unpackLongs(bytes, 3, width, -5, rows, longs, rows.length);
            SimdSelections.unpackInts(bytes, 3, intWidth, -5, rows, ints, rows.length);
            assertThat(longs).isEqualTo(unpackEachRow(bytes, width, rows));
            assertThat(Arrays.stream(ints).asLongStream().toArray()).isEqualTo(unpackEachRow(bytes, intWidth, rows));
        }
    }

    private static long[] unpackEachRow(byte[] bytes, int width, int[] rows) {
        return Arrays.stream(rows)
                .mapToLong(row -> SimdKernels.unpackValue(bytes, 3, width, row) - 5)
                .toArray();
    }
}
