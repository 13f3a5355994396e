package com.sonmar.union.tail;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.keyed.SupersessionMarks;
import java.util.Arrays;
import java.util.List;

/** The rows of one chunk within a log range: the unit of a tail scan. */
public final class TailPiece {
    private final TailChunk chunk;
    private final long startPosition;
    private final long endPosition;

    TailPiece(TailChunk chunk, long startPosition, long endPosition) {
        this.chunk = chunk;
        this.startPosition = startPosition;
        this.endPosition = endPosition;
    }

    /** Returns a value that no row exceeds in a table column of integers or times. */
    public long getMax(int column) {
        return chunk.getMax(column);
    }

    /** Returns the rows that are visible at the range's end. {@code columns} may name hidden columns. */
    public Batch readVisibleRows(List<Integer> columns) {
        Batch rows = new Batch(columns.stream().map(this::readColumn).toList(), chunk.getRowCount());
        SupersessionMarks marks = chunk.marks();
        if (marks == null && isWholeChunk()) {
            return rows;
        }
        int[] selectedRows = findRowsInRange();
        int count = marks == null
                ? selectedRows.length
                : marks.retainVisible(0, selectedRows, selectedRows.length, endPosition);
        return count == rows.rowCount() ? rows : rows.select(selectedRows, count);
    }

    /** Returns one column of every change in the range, deletes and superseded rows too. */
    Vector readChanges(int storedColumn) {
        Vector column = chunk.readColumn(storedColumn);
        if (isWholeChunk()) {
            return column;
        }
        int[] rows = findRowsInRange();
        return column.select(rows, rows.length);
    }

    private boolean isWholeChunk() {
        return chunk.getFirstPosition() >= startPosition && chunk.getLastPosition() < endPosition;
    }

    private int[] findRowsInRange() {
        int start = 0;
        int end = chunk.getRowCount();
        if (!isWholeChunk()) {
            long[] positions = chunk.readLongs(TailChunk.POSITION_COLUMN);
            while (start < end && positions[start] < startPosition) {
                start++;
            }
            while (start < end && positions[end - 1] >= endPosition) {
                end--;
            }
        }
        int[] rows = new int[end - start];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = start + i;
        }
        return rows;
    }

    private Vector readColumn(int column) {
        if (column >= 0) {
            return chunk.readColumn(TailChunk.FIRST_TABLE_COLUMN + column);
        }
        return switch (HiddenColumn.forIndex(column)) {
            case BUCKET -> chunk.readColumn(TailChunk.BUCKET_COLUMN);
            case OFFSET -> chunk.readColumn(TailChunk.OFFSET_COLUMN);
            case ROW_IDENTITY -> {
                long[] buckets = chunk.readLongs(TailChunk.BUCKET_COLUMN);
                long[] offsets = chunk.readLongs(TailChunk.OFFSET_COLUMN);
                long[] identities = new long[chunk.getRowCount()];
                Arrays.setAll(identities, row -> HiddenColumn.toRowIdentity(buckets[row], offsets[row]));
                yield LongVector.of(identities);
            }
        };
    }
}
