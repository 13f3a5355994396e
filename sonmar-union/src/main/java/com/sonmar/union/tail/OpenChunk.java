package com.sonmar.union.tail;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.SupersessionMarks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest rows of a tail, on the heap until they are sealed. It has at least one row. */
record OpenChunk(
        Batch storedColumns,
        LongVector columnSizes,
        LongVector startOffsets,
        @Nullable SupersessionMarks marks) implements TailChunk {
    @Override
    public int getRowCount() {
        return storedColumns.rowCount();
    }

    @Override
    public long getFirstPosition() {
        return readLongs(POSITION_COLUMN)[0];
    }

    @Override
    public long getLastPosition() {
        return readLongs(POSITION_COLUMN)[getRowCount() - 1];
    }

    @Override
    public int countRowsBefore(long position) {
        long[] positions = readLongs(POSITION_COLUMN);
        return BinarySearch.findPartitionPoint(0, getRowCount(), row -> positions[row] < position);
    }

    @Override
    public EncodedColumn getColumn(int storedColumn) {
        return EncodedColumn.of(storedColumns.getColumn(storedColumn));
    }

    @Override
    public long getFlatSizeInBytes(int storedColumn) {
        return columnSizes.values()[storedColumn];
    }

    @Override
    public long[] readStartOffsets() {
        return startOffsets.values().clone();
    }

    @Override
    public long getMax(int tableColumn) {
        return Long.MAX_VALUE;
    }

    @Override
    public int @Nullable [] findCandidateRows(List<LongBounds> bounds) {
        return null;
    }

    @Override
    public boolean mayContainAny(KeyDigests keys) {
        return true;
    }
}
