package com.sonmar.union.tail;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.keyed.SupersessionMarks;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A full chunk, encoded off heap column by column, with the minimum and maximum of its integer and time columns. */
final class SealedChunk implements TailChunk {
    private final MemorySegment data;
    private final long[] columnOffsets;
    private final long[] minimums;
    private final long[] maximums;
    private final BitSet columnsWithStatistics = new BitSet();
    private final int rowCount;
    private final @Nullable SupersessionMarks marks;

    SealedChunk(OpenChunk chunk, SpillableMemory memory) {
        List<Vector> columns = chunk.storedColumns().columns();
        rowCount = chunk.getRowCount();
        marks = chunk.marks();
        columnOffsets = new long[columns.size() + 1];
        minimums = new long[columns.size()];
        maximums = new long[columns.size()];
        List<byte[]> encodedColumns = columns.stream().map(VectorCodec::encode).toList();
        for (int column = 0; column < columns.size(); column++) {
            columnOffsets[column + 1] = columnOffsets[column] + encodedColumns.get(column).length;
            if (columns.get(column) instanceof LongVector longs) {
                collectStatistics(column, longs);
            }
        }
        data = memory.allocate(columnOffsets[columns.size()]);
        for (int column = 0; column < columns.size(); column++) {
            byte[] bytes = encodedColumns.get(column);
            MemorySegment.copy(bytes, 0, data, ValueLayout.JAVA_BYTE, columnOffsets[column], bytes.length);
        }
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getFirstPosition() {
        return minimums[POSITION_COLUMN];
    }

    @Override
    public long getLastPosition() {
        return maximums[POSITION_COLUMN];
    }

    @Override
    public Vector readColumn(int storedColumn) {
        long start = columnOffsets[storedColumn];
        return VectorCodec.decode(
                data.asSlice(start, columnOffsets[storedColumn + 1] - start).toArray(ValueLayout.JAVA_BYTE), rowCount);
    }

    @Override
    public @Nullable SupersessionMarks marks() {
        return marks;
    }

    @Override
    public long getMax(int tableColumn) {
        return maximums[FIRST_TABLE_COLUMN + tableColumn];
    }

    @Override
    public boolean overlaps(ScanBounds bounds) {
        for (int tableColumn : bounds.ranges().keySet()) {
            int column = FIRST_TABLE_COLUMN + tableColumn;
            if (tableColumn >= 0
                    && columnsWithStatistics.get(column)
                    && (minimums[column] > maximums[column]
                            || !bounds.overlaps(tableColumn, minimums[column], maximums[column]))) {
                return false;
            }
        }
        return true;
    }

    /** The minimum exceeds the maximum if every row is null. */
    private void collectStatistics(int column, LongVector vector) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            if (!vector.isNull(row)) {
                min = Math.min(min, vector.values()[row]);
                max = Math.max(max, vector.values()[row]);
            }
        }
        minimums[column] = min;
        maximums[column] = max;
        columnsWithStatistics.set(column);
    }
}
