package com.sonmar.union.tail;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.HiddenRows;
import com.sonmar.keyed.SupersessionMarks;
import com.sonmar.union.RowRun;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one chunk within a log range: the unit of a tail scan. */
final class TailPiece implements RowRun {
    private final TableDefinition table;
    private final TailChunk chunk;
    private final long startPosition;
    private final long endPosition;

    /** The only rows that may be within the scan's bounds; null if any row may be. */
    private final int @Nullable [] candidateRows;

    /** It does not change, so that a scan reserves memory for every chunk that it fetches. */
    private final boolean isDropped;

    TailPiece(
            TableDefinition table,
            TailChunk chunk,
            int @Nullable [] candidateRows,
            long startPosition,
            long endPosition) {
        this.candidateRows = candidateRows;
        this.table = table;
        this.chunk = chunk;
        isDropped = chunk.isDropped();
        this.startPosition = startPosition;
        this.endPosition = endPosition;
    }

    @Override
    public long getMaxTime() {
        Integer column = table.timeColumn();
        return column == null ? Long.MAX_VALUE : chunk.getMax(column);
    }

    @Override
    public int estimateRowCount() {
        return candidateRows == null ? chunk.getRowCount() : candidateRows.length;
    }

    @Override
    public long estimateSizeInBytes(List<Integer> columns) {
        return columns.stream()
                .mapToLong(column -> chunk.estimateSizeInBytes(column, chunk.getRowCount()))
                .sum();
    }

    @Override
    public boolean isRemote() {
        return isDropped;
    }

    @Override
    public MemoryReservation reserveMemory(List<Integer> columns) {
        return isDropped
                ? MemoryTree.PROCESS.getAccount(MemoryUse.ROW_GROUPS).reserveBytes(estimateSizeInBytes(columns))
                : MemoryReservation.NONE;
    }

    @Override
    public FetchedRows fetchRows(List<Integer> columns) {
        if (isDropped) {
            EncodedBatch rows = selectVisibleRows(columns);
            return consumer -> consumer.accept(rows);
        }
        return consumer -> {
            if (candidateRows == null && isWholeChunk()) {
                WideValues.reportRead(estimateSizeInBytes(columns), chunk.getRowCount());
            }
            consumer.accept(selectVisibleRows(columns));
        };
    }

    private EncodedBatch selectVisibleRows(List<Integer> columns) {
        List<EncodedColumn> encodedColumns = chunk.getScanColumns(columns);
        SupersessionMarks marks = chunk.marks();
        if (marks == null && isWholeChunk()) {
            return new EncodedBatch(encodedColumns, candidateRows, estimateRowCount());
        }
        if (marks != null && candidateRows == null && isWholeChunk()) {
            HiddenRows hiddenRows = new HiddenRows(0, chunk.getRowCount());
            hiddenRows.addSupersededRows(marks, endPosition);
            return hiddenRows.selectVisibleRows(encodedColumns);
        }
        int[] rows = findRowsInRange();
        return new EncodedBatch(
                encodedColumns,
                rows,
                marks == null ? rows.length : marks.retainVisible(0, rows, rows.length, endPosition));
    }

    /** Returns one column of every change in the range, deletes and superseded rows too. */
    Vector readChanges(int storedColumn) {
        if (isWholeChunk()) {
            return chunk.readColumn(storedColumn);
        }
        int[] rows = findRowsInRange();
        return chunk.getColumn(storedColumn).decodeRows(rows, rows.length, ArrayPool.createAllocating());
    }

    private boolean isWholeChunk() {
        return chunk.getFirstPosition() >= startPosition && chunk.getLastPosition() < endPosition;
    }

    private int[] findRowsInRange() {
        int start = chunk.countRowsBefore(startPosition);
        int end = chunk.countRowsBefore(endPosition);
        if (candidateRows != null) {
            return Arrays.copyOfRange(
                    candidateRows, countRowsBelow(candidateRows, start), countRowsBelow(candidateRows, end));
        }
        int[] rows = new int[end - start];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = start + i;
        }
        return rows;
    }

    private static int countRowsBelow(int[] rows, int row) {
        int index = Arrays.binarySearch(rows, row);
        return index < 0 ? -index - 1 : index;
    }
}
