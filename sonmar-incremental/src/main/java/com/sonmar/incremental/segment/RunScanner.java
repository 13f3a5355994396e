package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Scans the reads that have few rows in a block, such as those of one store. It joins the {@link PackedRuns} of many segments into one
 * batch before it tests any row, so that a segment has no fixed cost for each condition. Used by one thread.
 */
final class RunScanner {
    private static final int ABSENT = -1;

    private final int columnCount;
    private final ScanPlan plan;
    private final PackedRuns runs;
    private final ArrayPool pool;
    private final Consumer<EncodedBatch> consumer;
    private final List<Part> parts = new ArrayList<>();

    /** The data of the segment of each of {@link #parts}. */
    private final List<SpillableBytes> partData = new ArrayList<>();

    /**
     * The rows of one read, from {@code firstRow} of the batch on.
     *
     * @param columnIndexes those of the scan's columns in the segment
     * @param times null if all rows are within the read's
     */
    private record Part(
            SegmentRead read, int[] columnIndexes, @Nullable TimeRanges times, int firstRow) {
        int findColumnIndex(int column) {
            return read.segment().layout().columns().indexOf(column);
        }

        boolean hasLogFilter() {
            return read.window() != null || read.excludedShards() != null;
        }
    }

    /** Each call of this scanner may release the arrays of {@code pool}. */
    RunScanner(int columnCount, ScanPlan plan, PackedRuns runs, ArrayPool pool, Consumer<EncodedBatch> consumer) {
        this.columnCount = columnCount;
        this.plan = plan;
        this.runs = runs;
        this.pool = pool;
        this.consumer = consumer;
        runs.clearRuns();
    }

    /** The columns at {@code columnIndexes} are packed, and so is the time unless {@code times} is null. */
    void addRun(
            SegmentRead read, int[] columnIndexes, @Nullable TimeRanges times, int block, int firstRow, int endRow) {
        if (!runs.hasCapacity(endRow - firstRow)) {
            flushRows();
        }
        if (parts.isEmpty() || parts.getLast().read != read) {
            parts.add(new Part(read, columnIndexes, times, runs.getRowCount()));
            partData.add(read.segment().data());
        }
        runs.addRun(parts.size() - 1, block, firstRow, endRow);
    }

    void flushRows() {
        if (parts.isEmpty()) {
            return;
        }
        pool.releaseArrays();
        List<EncodedColumn> columns = new ArrayList<>(columnCount);
        for (int column = 0; column < columnCount; column++) {
            columns.add(new LazyColumn(column));
        }
        EncodedBatch rows = selectReadRows().withColumns(columns);
        for (int index = 0; index < plan.conjuncts().size() && rows.rowCount() > 0; index++) {
            rows = selectByConjunct(plan.conjuncts().get(index), rows);
        }
        if (rows.rowCount() > 0) {
            consumer.accept(rows);
        }
        parts.clear();
        partData.clear();
        runs.clearRuns();
    }

    /** A scan column of the current batch, which is unpacked at most once. */
    private final class LazyColumn implements EncodedColumn {
        private final int column;
        private @Nullable Vector values;

        LazyColumn(int column) {
            this.column = column;
        }

        @Override
        public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool outputPool) {
            if (rows == null) {
                // The caller may keep the result for as long as the arrays of its own pool.
                return values == null ? readColumn(column, outputPool) : values.select(listRows(), count, outputPool);
            }
            values = values == null ? readColumn(column, pool) : values;
            return values.select(rows, count, outputPool);
        }
    }

    private int[] listRows() {
        int[] rows = pool.getScratchInts(runs.getRowCount());
        for (int row = 0; row < runs.getRowCount(); row++) {
            rows[row] = row;
        }
        return rows;
    }

    private EncodedBatch selectByConjunct(List<ColumnPredicate> alternatives, EncodedBatch rows) {
        if (alternatives.size() == 1) {
            return selectByPredicate(alternatives.getFirst(), rows);
        }
        long[] words = BlockSlices.createBitmap();
        for (ColumnPredicate predicate : alternatives) {
            EncodedBatch passing = selectByPredicate(predicate, rows);
            if (passing.rowCount() == rows.rowCount()) {
                return rows;
            }
            int[] selected = requireNonNull(passing.rows());
            for (int index = 0; index < passing.rowCount(); index++) {
                words[selected[index] / Long.SIZE] |= 1L << selected[index];
            }
        }
        return BlockSlices.listRows(words, pool).withColumns(rows.columns());
    }

    private EncodedBatch selectByPredicate(ColumnPredicate predicate, EncodedBatch rows) {
        return predicate.selectRows(rows, rows.columns().get(predicate.getScanColumn()), pool);
    }

    /** Returns the rows that are within the times, the shards and the log windows of their reads. */
    private EncodedBatch selectReadRows() {
        boolean hasTimeFilter = false;
        boolean hasLogFilter = false;
        for (Part part : parts) {
            hasTimeFilter |= part.times != null;
            hasLogFilter |= part.hasLogFilter();
        }
        if (!hasTimeFilter && !hasLogFilter) {
            return new EncodedBatch(List.of(), null, runs.getRowCount());
        }
        long[] times = hasTimeFilter
                ? unpackColumn(
                        part -> part.times == null
                                ? ABSENT
                                : part.findColumnIndex(
                                        part.read.segment().layout().timeColumn()),
                        pool)
                : new long[0];
        long[] shards = hasLogFilter
                ? unpackColumn(part -> part.hasLogFilter() ? part.findColumnIndex(SegmentLayout.SHARD) : ABSENT, pool)
                : new long[0];
        long[] positions = hasLogFilter
                ? unpackColumn(
                        part -> part.read.window() == null ? ABSENT : part.findColumnIndex(SegmentLayout.POSITION),
                        pool)
                : new long[0];
        int[] rows = pool.takeInts(runs.getRowCount());
        int count = 0;
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            int end = appendTimes(part.times, times, part.firstRow, getEndRow(index), rows, count);
            count = part.hasLogFilter() ? retainChanges(part.read, shards, positions, rows, count, end) : end;
        }
        return new EncodedBatch(List.of(), count == runs.getRowCount() ? null : rows, count);
    }

    /** Appends the rows from {@code firstRow} to {@code endRow} that pass {@code filter} to the first {@code count} of {@code rows}. Returns their new count. */
    private static int appendTimes(
            @Nullable TimeRanges filter, long[] times, int firstRow, int endRow, int[] rows, int count) {
        int newCount = count;
        if (filter == null) {
            for (int row = firstRow; row < endRow; row++) {
                rows[newCount++] = row;
            }
        } else if (filter.getRangeCount() == 1) {
            long first = filter.getStart(0);
            long last = filter.getEnd(0) - 1;
            for (int row = firstRow; row < endRow; row++) {
                rows[newCount] = row;
                newCount += SimdKernels.testRange(times[row], first, last);
            }
        } else {
            for (int row = firstRow; row < endRow; row++) {
                rows[newCount] = row;
                newCount += filter.contains(times[row]) ? 1 : 0;
            }
        }
        return newCount;
    }

    /** Keeps those of {@code rows} from {@code start} to {@code end} that are in the shards and the window of {@code read}. Returns their new end. */
    private static int retainChanges(
            SegmentRead read, long[] shards, long[] positions, int[] rows, int start, int end) {
        LogWindow window = read.window();
        BitSet excludedShards = read.excludedShards();
        int newEnd = start;
        for (int index = start; index < end; index++) {
            int row = rows[index];
            int shard = (int) shards[row];
            rows[newEnd] = row;
            if (excludedShards == null || !excludedShards.get(shard)) {
                newEnd += window == null ? 1 : window.testChange(shard, positions[row]);
            }
        }
        return newEnd;
    }

    private Vector readColumn(int column, ArrayPool outputPool) {
        int rowCount = runs.getRowCount();
        @Nullable SegmentColumn[] columns = listColumns(part -> part.columnIndexes[column]);
        BytesVector largest = requireNonNull(columns[0]).dictionary();
        int length = rowCount + SimdKernels.MAX_EXCESS_VALUE_COUNT;
        long[] values = largest == null ? outputPool.takeLongs(length) : pool.getScratchLongs(length);
        runs.unpackColumn(partData, columns, values, pool);
        if (largest == null) {
            return new LongVector(values, null, rowCount);
        }
        int[] indexes = outputPool.takeInts(rowCount);
        for (int row = 0; row < rowCount; row++) {
            indexes[row] = (int) values[row];
        }
        return new DictionaryVector(uniteDictionaries(columns, indexes), indexes, null, rowCount);
    }

    /** Returns one dictionary for all parts, and changes {@code indexes} to refer to it. It is usually that of the large segments. */
    private BytesVector uniteDictionaries(@Nullable SegmentColumn[] columns, int[] indexes) {
        BytesVector largest = getDictionary(columns[0]);
        for (SegmentColumn column : columns) {
            largest = getDictionary(column).size() > largest.size() ? getDictionary(column) : largest;
        }
        DictionaryBuilder union = null;
        for (int part = 0; part < columns.length; part++) {
            if (getDictionary(columns[part]) != largest) {
                if (union == null) {
                    union = new DictionaryBuilder(Integer.MAX_VALUE);
                    addEntries(largest, union);
                }
                int[] newIndexes = addEntries(getDictionary(columns[part]), union);
                for (int row = parts.get(part).firstRow; row < getEndRow(part); row++) {
                    indexes[row] = newIndexes[indexes[row]];
                }
            }
        }
        return union == null || union.size() == largest.size() ? largest : union.build();
    }

    private static BytesVector getDictionary(@Nullable SegmentColumn column) {
        return requireNonNull(requireNonNull(column).dictionary());
    }

    /** Returns the index in {@code union} of each entry of {@code dictionary}. */
    private static int[] addEntries(BytesVector dictionary, DictionaryBuilder union) {
        int[] indexes = new int[dictionary.size()];
        for (int entry = 0; entry < indexes.length; entry++) {
            indexes[entry] =
                    union.findOrAddEntry(dictionary.data(), dictionary.getStart(entry), dictionary.getEnd(entry));
        }
        return indexes;
    }

    private long[] unpackColumn(ToIntFunction<Part> columnIndex, ArrayPool outputPool) {
        long[] values = outputPool.takeLongs(runs.getRowCount() + SimdKernels.MAX_EXCESS_VALUE_COUNT);
        runs.unpackColumn(partData, listColumns(columnIndex), values, pool);
        return values;
    }

    /** Returns the column of each part's segment at {@code columnIndex}, or null where that is {@link #ABSENT}. */
    private @Nullable SegmentColumn[] listColumns(ToIntFunction<Part> columnIndex) {
        @Nullable SegmentColumn[] columns = new SegmentColumn[parts.size()];
        for (int part = 0; part < columns.length; part++) {
            int index = columnIndex.applyAsInt(parts.get(part));
            columns[part] = index == ABSENT
                    ? null
                    : parts.get(part).read.segment().columns().get(index);
        }
        return columns;
    }

    private int getEndRow(int part) {
        return part + 1 < parts.size() ? parts.get(part + 1).firstRow : runs.getRowCount();
    }
}
