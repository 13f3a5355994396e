package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.incremental.request.Positions;

/** The changes from {@code start} to {@code end}. A shard whose start is not before its end has none. */
record LogWindow(Positions start, Positions end) {
    boolean overlaps(LogWindow other) {
        for (int shard = 0; shard < start.values().length; shard++) {
            if (Math.max(getStart(shard), other.getStart(shard)) < Math.min(getEnd(shard), other.getEnd(shard))) {
                return true;
            }
        }
        return false;
    }

    boolean encloses(LogWindow other) {
        return start.isAtOrBefore(other.start) && other.end.isAtOrBefore(end);
    }

    /** Returns those of {@code rows} whose change is in the window. */
    EncodedBatch selectRows(
            EncodedBatch rows, EncodedColumn shardColumn, EncodedColumn positionColumn, ArrayPool pool) {
        long[] shards = ((LongVector) shardColumn.decodeRows(rows.rows(), rows.rowCount(), pool)).values();
        long[] positions = ((LongVector) positionColumn.decodeRows(rows.rows(), rows.rowCount(), pool)).values();
        int[] selected = pool.takeInts(rows.rowCount());
        int count = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            selected[count] = row;
            count += testChange((int) shards[row], positions[row]);
        }
        return rows.selectRows(selected, count);
    }

    /** Returns 1 if the change at {@code position} of {@code shard} is in the window, and otherwise 0. */
    int testChange(int shard, long position) {
        return (int) ((~(position - getStart(shard)) & (position - getEnd(shard))) >>> -1);
    }

    long getStart(int shard) {
        return start.values()[shard];
    }

    long getEnd(int shard) {
        return end.values()[shard];
    }
}
