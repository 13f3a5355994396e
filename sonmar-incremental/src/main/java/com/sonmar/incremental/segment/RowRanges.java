package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import java.util.List;

/** A cursor over the blocks of a segment that have rows within some ascending ranges. Used by one thread. */
final class RowRanges {
    private final Segment segment;
    /** The start and the end of each range. */
    private final int[] bounds;

    private int block = -1;
    private int firstRow;
    private int endRow;
    /** The index in {@link #bounds} of the first range that reaches the current block. */
    private int firstBound;

    @FunctionalInterface
    interface RangeConsumer {
        void acceptRange(int firstRow, int endRow);
    }

    RowRanges(Segment segment, int[] bounds) {
        this.segment = segment;
        this.bounds = bounds;
    }

    static int countRows(int[] bounds) {
        int rowCount = 0;
        for (int bound = 0; bound < bounds.length; bound += 2) {
            rowCount += bounds[bound + 1] - bounds[bound];
        }
        return rowCount;
    }

    /** Returns false after the last block. */
    boolean advanceBlock() {
        while (firstBound < bounds.length && bounds[firstBound + 1] <= endRow) {
            firstBound += 2;
        }
        if (firstBound == bounds.length) {
            return false;
        }
        block = Math.max(block + 1, bounds[firstBound] / Batch.TARGET_ROW_COUNT);
        firstRow = block * Batch.TARGET_ROW_COUNT;
        endRow = firstRow + segment.getBlockRowCount(block);
        return true;
    }

    int getBlock() {
        return block;
    }

    int countBlockRows() {
        int rowCount = 0;
        for (int bound = firstBound; isInBlock(bound); bound += 2) {
            rowCount += getEnd(bound) - getStart(bound);
        }
        return rowCount;
    }

    /** Returns the current block's rows, without columns. */
    EncodedBatch selectRows(ArrayPool pool) {
        int rowCount = countBlockRows();
        if (rowCount == endRow - firstRow) {
            return new EncodedBatch(List.of(), null, rowCount);
        }
        int[] rows = pool.takeInts(rowCount);
        int count = 0;
        for (int bound = firstBound; isInBlock(bound); bound += 2) {
            int end = getEnd(bound);
            for (int row = getStart(bound); row < end; row++) {
                rows[count++] = row;
            }
        }
        return new EncodedBatch(List.of(), rows, count);
    }

    /** Passes the start and the end of each of the current block's ranges to {@code consumer}. */
    void forEachRange(RangeConsumer consumer) {
        for (int bound = firstBound; isInBlock(bound); bound += 2) {
            consumer.acceptRange(getStart(bound), getEnd(bound));
        }
    }

    /** Adds the current block's rows to the bitmap {@code words}, and returns it. */
    long[] selectWords(long[] words) {
        for (int bound = firstBound; isInBlock(bound); bound += 2) {
            int end = getEnd(bound);
            for (int row = getStart(bound); row < end; row = (row | (Long.SIZE - 1)) + 1) {
                words[row / Long.SIZE] |= -1L >>> -Math.min(Long.SIZE, end - row) << row;
            }
        }
        return words;
    }

    private boolean isInBlock(int bound) {
        return bound < bounds.length && bounds[bound] < endRow;
    }

    private int getStart(int bound) {
        return Math.max(firstRow, bounds[bound]) - firstRow;
    }

    private int getEnd(int bound) {
        return Math.min(endRow, bounds[bound + 1]) - firstRow;
    }
}
