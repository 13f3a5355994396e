package com.sonmar.union;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.keyed.HiddenRows;
import com.sonmar.keyed.SupersessionMarks;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class HiddenRowsTest {
    private static final int ROW_COUNT = 200_000;

    @ParameterizedTest
    @CsvSource({"0, 1", "0.001, 1", "0.3, 1", "0.002, 100", "1, 1"})
    void selectsTheRowsThatAreNeitherDeletedNorSuperseded(double share, int runLength, @TempDir Path directory) {
        Random random = new Random(1);
        RoaringBitmap deletedRows = new RoaringBitmap();
        SupersessionMarks marks = new SupersessionMarks(ROW_COUNT, new SpillableMemory(1 << 24, directory));
        long[] positions = new long[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            if (random.nextDouble() < share) {
                deletedRows.add(row, (long) row + runLength);
            }
            positions[row] = random.nextDouble() < share ? random.nextInt(10) : Long.MAX_VALUE;
            marks.mark(row, positions[row]);
        }
        deletedRows.runOptimize();

        for (int trial = 0; trial < 500; trial++) {
            int rowCount = random.nextInt(1, trial % 2 == 0 ? 130 : 8193);
            int firstRow = Math.min(random.nextInt(ROW_COUNT), ROW_COUNT - rowCount);
            int endPosition = random.nextInt(11);
            HiddenRows hiddenRows = new HiddenRows(firstRow, rowCount);
            hiddenRows.addDeletedRows(deletedRows);
            hiddenRows.addSupersededRows(marks, endPosition);

            EncodedBatch batch = hiddenRows.selectVisibleRows(List.of());

            assertThat(
                            batch.rows() == null
                                    ? IntStream.range(0, batch.rowCount()).toArray()
                                    : Arrays.copyOf(batch.rows(), batch.rowCount()))
                    .isEqualTo(IntStream.range(0, rowCount)
                            .filter(row ->
                                    !deletedRows.contains(firstRow + row) && positions[firstRow + row] >= endPosition)
                            .toArray());
        }
    }
}
