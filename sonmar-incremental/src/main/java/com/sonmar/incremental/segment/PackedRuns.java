package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.memory.SpillableBytes;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Short runs of rows from the blocks of many segments, which it unpacks one column at a time. Nearly every access to a run misses the
 * cache, so each stage is a short loop over all runs, whose misses overlap. Used by one thread.
 */
final class PackedRuns {
    static final int MAX_ROW_COUNT = Batch.TARGET_ROW_COUNT - SimdKernels.MAX_EXCESS_VALUE_COUNT;
    private static final int MAX_RUN_COUNT = 256;

    // By run.
    private final int[] segmentIndexes = new int[MAX_RUN_COUNT];
    private final int[] blocks = new int[MAX_RUN_COUNT];
    private final int[] firstRows = new int[MAX_RUN_COUNT];

    /** The index of each run's first row in a result, and then the number of all rows. */
    private final int[] offsets = new int[MAX_RUN_COUNT + 1];

    // By run, for the column that is being unpacked.
    private final long[] bases = new long[MAX_RUN_COUNT];
    private final int[] widths = new int[MAX_RUN_COUNT];
    private final int[] startBytes = new int[MAX_RUN_COUNT];
    private final int[] endBytes = new int[MAX_RUN_COUNT];

    private int runCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchRuns}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    boolean hasCapacity(int rowCount) {
        return runCount < MAX_RUN_COUNT && getRowCount() + rowCount <= MAX_ROW_COUNT;
    }

    /** Adds the rows from {@code firstRow} to {@code endRow} of {@code block}. The runs of one segment are consecutive, and ascend. */
    void addRun(int segmentIndex, int block, int firstRow, int endRow) {
        int last = runCount - 1;
        if (last < 0
                || segmentIndexes[last] != segmentIndex
                || blocks[last] != block
                || firstRows[last] + getRowCount() - offsets[last] != firstRow) {
            segmentIndexes[runCount] = segmentIndex;
            blocks[runCount] = block;
            firstRows[runCount++] = firstRow;
            offsets[runCount] = offsets[runCount - 1];
        }
        offsets[runCount] += endRow - firstRow;
    }

    int getRowCount() {
        return offsets[runCount];
    }

    void clearRuns() {
        runCount = 0;
    }

    /**
     * Writes the packed value of each row to {@code values}, which has {@link SimdKernels#MAX_EXCESS_VALUE_COUNT} further elements.
     *
     * @param columns the packed column of each of {@code segments}; null gives its rows arbitrary values
     */
    void unpackColumn(List<SpillableBytes> segments, @Nullable SegmentColumn[] columns, long[] values, ArrayPool pool) {
        locateRuns(columns);
        prefetchRuns(segments);
        for (int run = 0; run < runCount; ) {
            int endRun = run + 1;
            while (endRun < runCount
                    && segmentIndexes[endRun] == segmentIndexes[run]
                    && blocks[endRun] == blocks[run]) {
                endRun++;
            }
            SpillableBytes data = segments.get(segmentIndexes[run]);
            ByteBuffer buffer = data.findResidentBytes();
            int bufferStart = 0;
            if (buffer == null && widths[run] > 0) {
                bufferStart = startBytes[run];
                buffer = data.readRange(bufferStart, endBytes[endRun - 1]);
            }
            for (; run < endRun; run++) {
                int byteCount = endBytes[run] - startBytes[run];
                // The values are copied, so that the kernel is compiled for arrays alone.
                byte[] bytes = pool.getScratchBytes(byteCount + SimdKernels.MAX_EXCESS_BYTE_COUNT);
                if (buffer != null && byteCount > 0) {
                    buffer.get(startBytes[run] - bufferStart, bytes, 0, byteCount);
                }
                SimdKernels.unpackRange(
                        bytes,
                        firstRows[run] * widths[run] % Byte.SIZE,
                        widths[run],
                        bases[run],
                        values,
                        offsets[run],
                        offsets[run + 1]);
            }
        }
    }

    private void locateRuns(@Nullable SegmentColumn[] columns) {
        for (int run = 0; run < runCount; run++) {
            SegmentColumn column = columns[segmentIndexes[run]];
            int block = blocks[run];
            int width = column == null ? 0 : column.getBitWidth(block);
            int start = column == null ? 0 : column.getValuesOffset(block);
            bases[run] = column == null ? 0 : column.getBase(block);
            widths[run] = width;
            startBytes[run] = start + (firstRows[run] * width >>> 3);
            endBytes[run] = start + ((firstRows[run] + offsets[run + 1] - offsets[run]) * width + 7 >>> 3);
        }
    }

    private void prefetchRuns(List<SpillableBytes> segments) {
        int sum = 0;
        for (int run = 0; run < runCount; run++) {
            if (widths[run] > 0 && segments.get(segmentIndexes[run]).findResidentBytes() instanceof ByteBuffer bytes) {
                sum += bytes.get(startBytes[run]) + bytes.get(endBytes[run] - 1);
            }
        }
        prefetchedSum = sum;
    }
}
