package com.sonmar.incremental.rows;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Immutable rows of a table in order of time, which a change either adds or removes. Columns have the table's indexes. */
public final class TimeRows {
    private final int rowCount;
    private final PackedIntegers times;
    private final long minTime;
    private final long maxTime;
    private final IndexedColumns columns;
    private final Sign sign;

    public enum Sign {
        ADDED,
        REMOVED
    }

    private TimeRows(int rowCount, PackedIntegers times, IndexedColumns columns, Sign sign) {
        this.rowCount = rowCount;
        this.times = times;
        this.columns = columns;
        this.sign = sign;
        minTime = times.getValue(0);
        maxTime = times.getValue(rowCount - 1);
    }

    /** Sorts at least one row. The other columns are read from {@code loader} when they are first used. */
    public static TimeRows sortRows(TableDefinition table, int rowCount, IntFunction<Vector> loader, Sign sign) {
        OptionalInt timeColumn = Slice.findTimeColumn(table);
        long[] times = new long[rowCount];
        if (timeColumn.isPresent()) {
            LongVector column = (LongVector) loader.apply(timeColumn.getAsInt());
            for (int row = 0; row < rowCount; row++) {
                times[row] = column.isNull(row) ? Slice.NULL_TIME : column.values()[row];
            }
        }

        if (IntStream.range(1, rowCount).allMatch(row -> times[row - 1] <= times[row])) {
            return new TimeRows(
                    rowCount,
                    new PackedIntegers(times, rowCount),
                    new IndexedColumns(table.columns().size(), column -> new PackedColumn(loader.apply(column))),
                    sign);
        }
        LongVector unsorted = LongVector.of(times);
        int[] order = RowSorter.sortRows(Batch.of(unsorted), RowSorter.createAscendingKeys(1));
        return new TimeRows(
                rowCount,
                new PackedIntegers(unsorted.select(order, rowCount).values(), rowCount),
                new IndexedColumns(
                        table.columns().size(),
                        column -> new PackedColumn(loader.apply(column).select(order, rowCount))),
                sign);
    }

    /** Returns the rows of {@code selections} as at most one set for each sign. */
    public static List<TimeRows> combine(TableDefinition table, List<RowSelection> selections) {
        List<TimeRows> combined = new ArrayList<>();
        for (Sign sign : Sign.values()) {
            List<RowSelection> parts = selections.stream()
                    .filter(selection -> selection.sign() == sign)
                    .toList();
            int rowCount = parts.stream().mapToInt(RowSelection::getRowCount).sum();
            if (rowCount > 0) {
                combined.add(sortRows(
                        table,
                        rowCount,
                        column -> RowSelection.gatherColumn(parts, column, table.getColumnType(column), rowCount),
                        sign));
            }
        }
        return combined;
    }

    /** Returns a copy that has only {@code retainedColumns}, and no reference to where they came from. */
    public TimeRows detach(TableDefinition table, List<Integer> retainedColumns) {
        Map<Integer, PackedColumn> packed =
                retainedColumns.stream().collect(Collectors.toMap(column -> column, columns::getColumn));
        IndexedColumns detached =
                new IndexedColumns(table.columns().size(), column -> requireNonNull(packed.get(column)));
        retainedColumns.forEach(detached::getColumn);
        return new TimeRows(rowCount, times, detached, sign);
    }

    /** Frees the columns and indexes, which are computed again if they are used. */
    public void releaseColumns() {
        columns.releaseColumns();
    }

    /** Builds the index that a lookup on {@code column} would build. */
    public void prepareIndex(int column) {
        columns.getIndex(column);
    }

    public Sign getSign() {
        return sign;
    }

    public long getMedianTime() {
        return times.getValue(rowCount / 2);
    }

    /** Returns the latest time of the rows before {@code end}. */
    public long getMaxTime(long end) {
        int count = findFirstRow(end);
        return count == 0 ? Slice.NULL_TIME : times.getValue(count - 1);
    }

    public long getSizeInBytes() {
        return times.getSizeInBytes() + columns.getSizeInBytes();
    }

    public RowSelection selectAll() {
        return new RowSelection(columns, sign, null, 0, rowCount);
    }

    /** Adds the rows within {@code slice} to {@code selections}, if there are any. */
    public void selectRows(Slice slice, @Nullable Lookup lookup, List<RowSelection> selections) {
        if (minTime < slice.end() && maxTime >= slice.start()) {
            int start = findFirstRow(slice.start());
            if (times.getValue(start) < slice.end()) {
                columns.selectRows(sign, start, findFirstRow(slice.end()), lookup, selections);
            }
        }
    }

    private int findFirstRow(long time) {
        int first = time > maxTime ? rowCount : 0;
        int end = time <= minTime ? 0 : rowCount;
        return BinarySearch.findPartitionPoint(first, end, row -> times.getValue(row) < time);
    }
}
