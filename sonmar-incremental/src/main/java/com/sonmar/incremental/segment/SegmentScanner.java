package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of segments that pass a {@link ScanPlan}'s predicates to a consumer, which keeps no batch. Where a read has many rows
 * of a block, it tests the predicates and the times on the {@link ColumnIndexes} that all views share. Used by one thread.
 */
final class SegmentScanner {
    /** With fewer candidates in a block, testing each costs less than an index's pass over all rows. */
    private static final int MIN_INDEXED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 8;
    /** Each range of values takes two passes over an index. */
    private static final int MAX_INDEXED_RANGE_COUNT = 4;

    private static final int MAX_COALESCED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 8;

    private final List<Integer> columns;
    private final List<ColumnPredicate> predicates;
    private final ColumnIndexes indexes;
    private final ArrayPool pool;
    private final Consumer<EncodedBatch> consumer;
    private final RowCoalescer coalescer;
    private long rowCount;

    /** The arrays that a scanner reuses. */
    record Buffers(ArrayPool pool, int[] coalescedRows) {
        static Buffers create() {
            return new Buffers(ArrayPool.createRecycling(), new int[Batch.TARGET_ROW_COUNT]);
        }
    }

    /** Admits the rows whose packed value of the column at {@code columnIndex} is among {@code values}. */
    private record ValueTest(int columnIndex, TimeRanges values, ColumnIndexes.@Nullable Index index) {}

    /** @param columns the store's number of each of the fragment's columns */
    SegmentScanner(
            List<Integer> columns,
            ScanPlan plan,
            ColumnIndexes indexes,
            Buffers buffers,
            Consumer<EncodedBatch> consumer) {
        this.columns = columns;
        this.indexes = indexes;
        this.consumer = consumer;
        predicates = plan.predicates();
        pool = buffers.pool;
        coalescer = new RowCoalescer(columns.size(), buffers.coalescedRows, consumer);
    }

    /** {@code rowRanges} has the start and the end of each range to read. Returns the number of rows that pass. */
    long scanRows(SegmentRead read, int[] rowRanges) {
        long previousRowCount = rowCount;
        Segment segment = read.segment();
        int[] columnIndexes = new int[columns.size()];
        boolean isPacked = true;
        for (int column = 0; column < columnIndexes.length; column++) {
            columnIndexes[column] = segment.layout().columns().indexOf(columns.get(column));
            isPacked &= segment.columns().get(columnIndexes[column]).isPacked();
        }
        boolean isWide = RowRanges.countRows(rowRanges) >= Math.max(MIN_INDEXED_ROW_COUNT, segment.rowCount() / 128);
        List<ValueTest> tests = new ArrayList<>();
        TimeRanges timeFilter = read.findTimeFilter();
        int timeIndex = segment.layout().columns().indexOf(segment.layout().timeColumn());
        if (timeFilter != null && segment.columns().get(timeIndex).isPacked()) {
            addTest(segment, timeIndex, timeFilter, isWide, tests);
            timeFilter = null;
        }
        List<ColumnPredicate> decodedPredicates = new ArrayList<>();
        for (ColumnPredicate predicate : predicates) {
            int columnIndex = columnIndexes[predicate.getScanColumn()];
            if (predicate.findPackedValues(segment.columns().get(columnIndex)) instanceof TimeRanges values) {
                addTest(segment, columnIndex, values, isWide, tests);
            } else {
                decodedPredicates.add(predicate);
            }
        }
        for (RowRanges ranges = new RowRanges(segment, rowRanges); ranges.advanceBlock(); ) {
            pool.releaseArrays();
            int block = ranges.getBlock();
            EncodedBatch rows = read.filterRows(testRows(segment, ranges, tests), block, timeFilter, pool);
            for (int index = 0; index < decodedPredicates.size() && rows.rowCount() > 0; index++) {
                ColumnPredicate predicate = decodedPredicates.get(index);
                rows = predicate.selectRows(
                        rows, segment.openBlock(columnIndexes[predicate.getScanColumn()], block), pool);
            }
            if (rows.rowCount() > 0) {
                emitRows(segment, columnIndexes, block, rows, isPacked);
            }
        }
        return rowCount - previousRowCount;
    }

    /** Passes on the remaining rows, and returns the number of all that the consumer has received. */
    long finishScan() {
        coalescer.flushRows();
        return rowCount;
    }

    private void addTest(Segment segment, int columnIndex, TimeRanges values, boolean isWide, List<ValueTest> tests) {
        LongSummary summary = segment.columns().get(columnIndex).summary();
        if (!values.encloses(summary.min(), summary.max())) {
            tests.add(new ValueTest(
                    columnIndex,
                    values,
                    isWide && values.getRangeCount() <= MAX_INDEXED_RANGE_COUNT
                            ? indexes.findIndex(segment, columnIndex)
                            : null));
        }
    }

    /** Returns the current block's rows that pass {@code tests}, without columns. */
    private EncodedBatch testRows(Segment segment, RowRanges ranges, List<ValueTest> tests) {
        int block = ranges.getBlock();
        int blockRowCount = segment.getBlockRowCount(block);
        int wordCount = Math.ceilDiv(blockRowCount, Long.SIZE);
        boolean usesIndexes = ranges.countBlockRows() >= MIN_INDEXED_ROW_COUNT;
        long[] words = null;
        for (ValueTest test : tests) {
            if (usesIndexes && test.index instanceof ColumnIndexes.Index index) {
                words = words == null ? ranges.selectWords(pool) : words;
                index.getOrCreateSlices(segment, test.columnIndex, block, pool)
                        .retainRows(test.values, words, wordCount, pool);
            }
        }
        EncodedBatch rows;
        if (words == null) {
            rows = ranges.selectRows(pool);
        } else {
            int[] selected = pool.takeInts(wordCount * Long.SIZE);
            rows = new EncodedBatch(List.of(), null, blockRowCount)
                    .selectRows(selected, SimdKernels.selectBits(words, wordCount, selected));
        }
        for (ValueTest test : tests) {
            if (rows.rowCount() > 0 && (!usesIndexes || test.index == null)) {
                long[] values =
                        segment.openPackedBlock(test.columnIndex, block).readLongs(rows.rows(), rows.rowCount(), pool);
                rows = TimeFilter.selectRows(rows, values, test.values, pool);
            }
        }
        return rows;
    }

    private void emitRows(Segment segment, int[] columnIndexes, int block, EncodedBatch rows, boolean isPacked) {
        rowCount += rows.rowCount();
        if (isPacked && rows.rowCount() <= MAX_COALESCED_ROW_COUNT) {
            coalescer.addRows(
                    segment,
                    columnIndexes,
                    block,
                    rows.rows() instanceof int[] selected
                            ? selected
                            : IntStream.range(0, rows.rowCount()).toArray(),
                    rows.rowCount());
            return;
        }
        List<EncodedColumn> blocks = new ArrayList<>(columnIndexes.length);
        for (int columnIndex : columnIndexes) {
            blocks.add(segment.openBlock(columnIndex, block));
        }
        consumer.accept(rows.withColumns(blocks));
    }
}
