package com.sonmar.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.memory.SpillableMemory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupersessionMarksTest {
    private static final int ROW_COUNT = 1000;
    private static final int FIRST_ROW = 70;

    @Test
    void rowIsVisibleUntilItsEarliestMark(@TempDir Path directory) {
        SupersessionMarks marks = new SupersessionMarks(ROW_COUNT, new SpillableMemory(1 << 20, directory));
        long[] expected = new long[ROW_COUNT];
        Arrays.fill(expected, Long.MAX_VALUE);
        Random random = new Random(1);
        random.ints(ROW_COUNT, 0, ROW_COUNT).forEach(row -> {
            long position = random.nextLong(5, 50);
            marks.mark(row, position);
            expected[row] = Math.min(expected[row], position);
        });

        LongStream.rangeClosed(0, 55).forEach(end -> {
            int[] rows = IntStream.range(0, ROW_COUNT - FIRST_ROW).toArray();
            int[] visibleRows = IntStream.of(rows)
                    .filter(row -> expected[FIRST_ROW + row] >= end)
                    .toArray();

            assertThat(marks.retainVisible(FIRST_ROW, rows, rows.length, end)).isEqualTo(visibleRows.length);
            assertThat(rows).startsWith(visibleRows);
        });
    }
}
