package com.sonmar.tiering.summary;

import com.google.common.collect.MapMaker;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.batch.Batches;
import com.sonmar.incremental.summary.CellLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cells of one grain of a summary, merged in memory. Used by one thread at a time. */
final class CellTable {
    private static final int SAMPLED_CELL_COUNT = 1 << 14;

    private static final long MAX_TOTAL_BYTES = HeapLimit.SUMMARY_CELLS.getBytes();

    /** A smaller table is not flushed to make room for others. */
    private static final long MIN_COUNTED_BYTES = MAX_TOTAL_BYTES / 32;

    /** Of the cells that are merged between two checks of the table's size. */
    private static final long MAX_MERGED_BYTES = MAX_TOTAL_BYTES / 4;

    /** The larger tables of this process. One whose job has failed counts until it is collected. */
    private static final Map<CellTable, Long> BYTES_BY_TABLE =
            new MapMaker().weakKeys().makeMap();

    private final CellLayout layout;
    private final long bucketMicros;
    private final long maxBytes;
    private final Consumer<CellTable> output;
    private GroupTable groups;

    /** {@code output} takes the cells at each {@link #flushCells}, and whenever they exceed {@code maxBytes} or, with all other tables, {@link HeapLimit#SUMMARY_CELLS}. */
    CellTable(CellLayout layout, long bucketMicros, long maxBytes, Consumer<CellTable> output) {
        this.layout = layout;
        this.bucketMicros = bucketMicros;
        this.maxBytes = maxBytes;
        this.output = output;
        groups = layout.createGroupTable();
    }

    CellLayout getLayout() {
        return layout;
    }

    long getBucketMicros() {
        return bucketMicros;
    }

    int getCellCount() {
        return groups.getGroupCount();
    }

    /** Merges cells of this grain or a finer one. */
    void addCells(Batch cells) {
        Batches.splitBySize(cells, MAX_MERGED_BYTES).forEach(part -> {
            mergeCells(part);
            long sizeInBytes = groups.getSizeInBytes();
            if (sizeInBytes > MIN_COUNTED_BYTES) {
                BYTES_BY_TABLE.put(this, sizeInBytes);
            }
            if (sizeInBytes > maxBytes || (sizeInBytes > MIN_COUNTED_BYTES && getTotalBytes() > MAX_TOTAL_BYTES)) {
                flushCells();
            }
        });
    }

    private static long getTotalBytes() {
        long totalBytes = 0;
        for (long sizeInBytes : BYTES_BY_TABLE.values()) {
            totalBytes += sizeInBytes;
        }
        return totalBytes;
    }

    private void mergeCells(Batch cells) {
        long[] starts = new long[cells.rowCount()];
        long[] times = ((LongVector) cells.getColumn(0)).values();
        Arrays.setAll(starts, row -> times[row] - times[row] % bucketMicros);
        List<Vector> columns = new ArrayList<>(cells.columns());
        columns.set(0, LongVector.of(starts));
        groups.mergeStates(new Batch(columns, cells.rowCount()));
    }

    /** Passes the cells to the output, and empties the table. */
    void flushCells() {
        if (getCellCount() > 0) {
            output.accept(this);
            groups = layout.createGroupTable();
            BYTES_BY_TABLE.remove(this);
        }
    }

    /** Returns the same states in buckets of {@code longerMicros}, a multiple of this table's. The result is no larger than this table. */
    CellTable rollUp(long longerMicros) {
        if (longerMicros == bucketMicros) {
            return this;
        }
        CellTable coarser = new CellTable(layout, longerMicros, maxBytes, output);
        Batches.splitRows(groups.getStates()).forEach(coarser::mergeCells);
        return coarser;
    }

    /**
     * Appends the cells in order of the integer dimension with the most values, so that a filter on it skips most of them. The
     * writer may sort them again by time, which is stable.
     */
    void appendCells(DataFileWriter writer) {
        Batch states = groups.getStates();
        int[] order = RadixSorter.sortRows(findSortColumn(states));
        for (int start = 0; start < order.length; start += Batch.TARGET_ROW_COUNT) {
            int[] rows = Arrays.copyOfRange(order, start, Math.min(order.length, start + Batch.TARGET_ROW_COUNT));
            appendCells(writer, states.select(rows, rows.length));
        }
    }

    /** Appends {@code cells} as rows whose hidden columns are 0. */
    static void appendCells(DataFileWriter writer, Batch cells) {
        Vector zeros = LongVector.of(new long[cells.rowCount()]);
        writer.appendRows(Batches.appendColumns(cells, Batch.of(zeros, zeros, zeros)));
    }

    /** Returns the time if no dimension is an integer. */
    private LongVector findSortColumn(Batch states) {
        return states.columns().subList(1, 1 + layout.definition().dimensions().size()).stream()
                .filter(LongVector.class::isInstance)
                .map(LongVector.class::cast)
                .max(Comparator.comparingLong(column -> Arrays.stream(column.values())
                        .limit(Math.min(column.size(), SAMPLED_CELL_COUNT))
                        .distinct()
                        .count()))
                .orElse((LongVector) states.getColumn(0));
    }
}
