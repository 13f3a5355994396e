package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins small selections of many blocks into one batch, because a batch costs an executor as much as about a thousand rows. Only the
 * columns that it reads are gathered. Used by one thread.
 */
final class RowCoalescer {
    private final int columnCount;
    private final Consumer<EncodedBatch> consumer;
    private final List<Part> parts = new ArrayList<>();
    /** Within each part's block. */
    private final int[] rows;

    private int rowCount;

    /** @param columnIndexes those of the scan's columns in the segment */
    private record Part(Segment segment, int[] columnIndexes, int block, int startIndex, int endIndex) {
        @Nullable
        BytesVector getDictionary(int column) {
            return segment.columns().get(columnIndexes[column]).dictionary();
        }
    }

    /** {@code buffer} has at least {@link Batch#TARGET_ROW_COUNT} elements. */
    RowCoalescer(int columnCount, int[] buffer, Consumer<EncodedBatch> consumer) {
        this.columnCount = columnCount;
        this.consumer = consumer;
        rows = buffer;
    }

    /** The columns at {@code columnIndexes} are packed. */
    void addRows(Segment segment, int[] columnIndexes, int block, int[] blockRows, int count) {
        if (rowCount + count > Batch.TARGET_ROW_COUNT || !hasDictionaries(segment, columnIndexes)) {
            flushRows();
        }
        System.arraycopy(blockRows, 0, rows, rowCount, count);
        parts.add(new Part(segment, columnIndexes, block, rowCount, rowCount + count));
        rowCount += count;
    }

    void flushRows() {
        if (rowCount > 0) {
            List<EncodedColumn> columns = new ArrayList<>(columnCount);
            for (int index = 0; index < columnCount; index++) {
                int column = index;
                columns.add((selected, count, pool) -> selected == null
                        ? gatherColumn(column, pool)
                        : gatherColumn(column, pool).select(selected, count, pool));
            }
            consumer.accept(new EncodedBatch(columns, null, rowCount));
            parts.clear();
            rowCount = 0;
        }
    }

    private boolean hasDictionaries(Segment segment, int[] columnIndexes) {
        for (int column = 0; column < columnCount && !parts.isEmpty() && parts.getLast().segment != segment; column++) {
            if (parts.getLast().getDictionary(column)
                    != segment.columns().get(columnIndexes[column]).dictionary()) {
                return false;
            }
        }
        return true;
    }

    private Vector gatherColumn(int column, ArrayPool pool) {
        BytesVector dictionary = parts.getFirst().getDictionary(column);
        long[] values = dictionary == null ? pool.takeLongs(rowCount) : pool.getScratchLongs(rowCount);
        for (Part part : parts) {
            part.segment
                    .openPackedBlock(part.columnIndexes[column], part.block)
                    .gatherLongs(rows, part.startIndex, part.endIndex, values);
        }
        if (dictionary == null) {
            return new LongVector(values, null, rowCount);
        }
        int[] indexes = pool.takeInts(rowCount);
        for (int row = 0; row < rowCount; row++) {
            indexes[row] = (int) values[row];
        }
        return new DictionaryVector(dictionary, indexes, null, rowCount);
    }
}
