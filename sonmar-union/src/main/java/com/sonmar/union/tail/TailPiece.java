package com.sonmar.union.tail;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.SupersessionMarks;
import com.sonmar.union.RowRun;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The rows of one chunk within a log range: the unit of a tail scan. */
final class TailPiece implements RowRun {
    private final TableDefinition table;
    private final TailChunk chunk;
    private final long startPosition;
    private final long endPosition;

    TailPiece(TableDefinition table, TailChunk chunk, long startPosition, long endPosition) {
        this.table = table;
        this.chunk = chunk;
        this.startPosition = startPosition;
        this.endPosition = endPosition;
    }

    @Override
    public long getMaxTime() {
        Integer column = table.timeColumn();
        return column == null ? Long.MAX_VALUE : chunk.getMax(column);
    }

    @Override
    public Runnable fetchRows(List<Integer> columns, Consumer<Batch> consumer) {
        return () -> consumer.accept(readVisibleRows(columns));
    }

    private Batch readVisibleRows(List<Integer> columns) {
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
