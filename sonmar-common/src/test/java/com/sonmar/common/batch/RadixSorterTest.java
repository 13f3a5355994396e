package com.sonmar.common.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSorterTest {
    @Test
    void sortsKeysOfEveryWidthStablyWithNullsLast() {
        Random random = new Random(1);
        for (int unusedBits = 0; unusedBits < Long.SIZE; unusedBits++) {
            int rowCount = 1 + random.nextInt(unusedBits % 4 == 0 ? 60_000 : 2000);
            long[] keys = new long[rowCount];
            boolean[] nulls = new boolean[rowCount];
            for (int row = 0; row < rowCount; row++) {
                // Outliers leave the other keys in one part of the first pass.
                int shift = unusedBits % 8 == 0 && row % 100 != 0 ? Math.min(63, unusedBits + 14) : unusedBits;
                keys[row] = random.nextBoolean() ? random.nextLong() >> shift : keys[random.nextInt(row + 1)];
                nulls[row] = random.nextInt(10) == 0;
            }
            List<Integer> expected = IntStream.range(0, rowCount)
                    .boxed()
                    .sorted(Comparator.<Integer, Boolean>comparing(row -> nulls[row])
                            .thenComparingLong(row -> nulls[row] ? -row : keys[row]))
                    .toList();

            assertThat(Ints.asList(RadixSorter.sortRows(new LongVector(keys, nulls, rowCount))))
                    .isEqualTo(expected);
        }
    }
}
