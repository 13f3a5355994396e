package com.sonmar.incremental.rows;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Immutable rows of a table in order of time, which a change either adds or removes. Columns have the table's indexes. */
public final class TimeRows {
    private final long[] times;
    private final IndexedColumns columns;
    private final Sign sign;

    public enum Sign {
        ADDED,
        REMOVED
    }

    private TimeRows(long[] times, IndexedColumns columns, Sign sign) {
        this.times = times;
        this.columns = columns;
        this.sign = sign;
    }

    /** Sorts rows, whose other columns are read from {@code loader} when they are first used. */
    public static TimeRows sortRows(TableDefinition table, int rowCount, IntFunction<Vector> loader, Sign sign) {
        OptionalInt timeColumn = Slice.findTimeColumn(table);
        long[] times = new long[rowCount];
        if (timeColumn.isPresent()) {
            LongVector column = (LongVector) loader.apply(timeColumn.getAsInt());
            Arrays.setAll(times, row -> column.isNull(row) ? Slice.NULL_TIME : column.values()[row]);
        }
        LongVector unsorted = LongVector.of(times);
        int[] order = RowSorter.sortRows(Batch.of(unsorted), RowSorter.createAscendingKeys(1));
        return new TimeRows(
                unsorted.select(order, rowCount).values(),
                new IndexedColumns(
                        table.columns().size(), column -> loader.apply(column).select(order, rowCount)),
                sign);
    }

    /** Returns the rows of {@code selections} as at most one set for each sign. */
    public static List<TimeRows> combine(TableDefinition table, List<RowSelection> selections) {
        List<TimeRows> combined = new ArrayList<>();
        for (Sign sign : Sign.values()) {
            List<RowSelection> parts = selections.stream()
                    .filter(selection -> selection.rows().sign == sign)
                    .toList();
            int rowCount = parts.stream().mapToInt(RowSelection::getRowCount).sum();
            if (rowCount > 0) {
                combined.add(sortRows(
                        table,
                        rowCount,
                        column -> Vectors.concatenate(
                                table.getColumnType(column),
                                parts.stream()
                                        .map(part -> part.readColumn(column))
                                        .toList()),
                        sign));
            }
        }
        return combined;
    }

    /** Returns a copy that has only {@code retainedColumns}, and no reference to where they came from. */
    public TimeRows detach(TableDefinition table, List<Integer> retainedColumns) {
        Map<Integer, Vector> vectors =
                retainedColumns.stream().collect(Collectors.toMap(column -> column, columns::getColumn));
        return new TimeRows(
                times, new IndexedColumns(table.columns().size(), column -> requireNonNull(vectors.get(column))), sign);
    }

    public Sign getSign() {
        return sign;
    }

    public int getRowCount() {
        return times.length;
    }

    public long getMedianTime() {
        return times[times.length / 2];
    }

    public RowSelection selectAll() {
        return new RowSelection(this, null, 0, times.length);
    }

    /** Adds the rows within {@code slice} to {@code selections}, if there are any. */
    public void selectRows(Slice slice, @Nullable Lookup lookup, List<RowSelection> selections) {
        if (times.length == 0 || times[0] >= slice.end() || times[times.length - 1] < slice.start()) {
            return;
        }
        int start = findFirstRow(slice.start());
        int end = times[start] >= slice.end() ? start : findFirstRow(slice.end());
        int[] rows = lookup == null || start == end
                ? null
                : columns.getIndex(lookup.column()).findRows(lookup.hashes(), start, end);
        RowSelection selection =
                rows == null ? new RowSelection(this, null, start, end) : new RowSelection(this, rows, 0, rows.length);
        if (selection.getRowCount() > 0) {
            selections.add(selection);
        }
    }

    Vector getColumn(int column) {
        return columns.getColumn(column);
    }

    private int findFirstRow(long time) {
        int first = 0;
        int end = times.length;
        while (first < end) {
            int middle = (first + end) >>> 1;
            if (times[middle] < time) {
                first = middle + 1;
            } else {
                end = middle;
            }
        }
        return first;
    }
}
