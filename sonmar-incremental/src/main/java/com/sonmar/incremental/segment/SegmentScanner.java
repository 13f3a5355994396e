package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.SimdSlices;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of segments that pass a {@link ScanPlan}'s conjuncts to consumers, which keep no batch. Where a read has many rows of a
 * block, it tests them on the {@link ColumnIndexes} that all views share, and if possible sums their cells there too. Used by one thread.
 */
final class SegmentScanner {
    /** Testing and summing this many rows on slices costs about as much as aggregating one. */
    static final int SLICED_ROWS_PER_ROW = 16;

    /** With fewer candidates in a block, testing each costs less than a pass over the slices. */
    private static final int MIN_SLICED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 8;

    /** With fewer candidates in a block, unpacking all their columns costs less than a pass over the slices. */
    private static final int MAX_UNPACKED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;

    private static final int MAX_COALESCED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 8;

    private final List<Integer> columns;
    private final ScanPlan plan;
    private final ColumnIndexes indexes;
    private final ArrayPool pool;
    private final Consumer<EncodedBatch> consumer;
    private final Consumer<EncodedBatch> cellConsumer;
    private final RowCoalescer coalescer;
    private final RunScanner runScanner;
    private @Nullable WeightedRows weightedRows;
    private long rowCount;

    /** The arrays that a scanner reuses. */
    record Buffers(ArrayPool pool, int[] coalescedRows, PackedRuns runs) {
        static Buffers create() {
            return new Buffers(ArrayPool.createRecycling(), new int[Batch.TARGET_ROW_COUNT], new PackedRuns());
        }
    }

    /**
     * @param columns the store's number of each of the fragment's columns
     * @param cellConsumer receives the input of the plan's {@link CellPlan}
     */
    SegmentScanner(
            List<Integer> columns,
            ScanPlan plan,
            ColumnIndexes indexes,
            Buffers buffers,
            Consumer<EncodedBatch> consumer,
            Consumer<EncodedBatch> cellConsumer) {
        this.columns = columns;
        this.plan = plan;
        this.indexes = indexes;
        this.consumer = consumer;
        this.cellConsumer = cellConsumer;
        pool = buffers.pool;
        coalescer = new RowCoalescer(columns.size(), buffers.coalescedRows, consumer);
        runScanner = new RunScanner(columns.size(), plan, buffers.runs, pool, rows -> {
            rowCount += rows.rowCount();
            consumer.accept(rows);
        });
    }

    /** {@code rowRanges} has the start and the end of each range to read. */
    void scanRows(SegmentRead read, int[] rowRanges) {
        Segment segment = read.segment();
        int[] columnIndexes = new int[columns.size()];
        boolean isPacked = true;
        for (int column = 0; column < columnIndexes.length; column++) {
            columnIndexes[column] = segment.layout().columns().indexOf(columns.get(column));
            isPacked &= segment.columns().get(columnIndexes[column]).isPacked();
        }
        TimeRanges times = read.findTimeFilter();
        boolean hasPackedRuns =
                isPacked && (times == null || segment.getTimeColumn().isPacked());
        SegmentFilter filter = null;
        BlockSlices slices = null;
        SegmentCells cells = null;
        for (RowRanges ranges = new RowRanges(segment, rowRanges); ranges.advanceBlock(); ) {
            int block = ranges.getBlock();
            int candidateCount = ranges.countBlockRows();
            if (hasPackedRuns && candidateCount < MAX_UNPACKED_ROW_COUNT) {
                ranges.forEachRange(
                        (firstRow, endRow) -> runScanner.addRun(read, columnIndexes, times, block, firstRow, endRow));
                continue;
            }
            pool.releaseArrays();
            filter = filter == null ? new SegmentFilter(read, plan, columnIndexes, pool) : filter;
            if (candidateCount < MIN_SLICED_ROW_COUNT) {
                emitRows(segment, columnIndexes, block, filter.selectRows(block, ranges.selectRows(pool)), isPacked);
                continue;
            }
            if (slices == null) {
                slices = new BlockSlices(segment, indexes, pool);
                cells = isPacked && filter.isSliced() && plan.cells().get() instanceof CellPlan cellPlan
                        ? SegmentCells.create(cellPlan, segment, columnIndexes)
                        : null;
            }
            slices.openBlock(block);
            long[] words = filter.selectBySlices(slices, ranges.selectWords(slices.takeBitmap()));
            int count = SimdSlices.countRows(words);
            if (cells != null && cells.tryAddRows(slices, words, count)) {
                rowCount += candidateCount / SLICED_ROWS_PER_ROW;
            } else if (count > 0) {
                EncodedBatch rows = count == segment.getBlockRowCount(block)
                        ? new EncodedBatch(List.of(), null, count)
                        : BlockSlices.listRows(words, pool);
                emitRows(segment, columnIndexes, block, filter.selectByOtherTests(block, rows), isPacked);
            }
        }
        if (cells != null) {
            if (weightedRows == null) {
                weightedRows = new WeightedRows(columns.size(), rows -> cellConsumer.accept(EncodedBatch.of(rows)));
            }
            weightedRows.addCells(cells, segment, columnIndexes);
        }
    }

    /** Passes on the remaining rows. Returns the number of all that the consumer has received, plus the cost of the cells in rows. */
    long finishScan() {
        runScanner.flushRows();
        coalescer.flushRows();
        if (weightedRows != null) {
            weightedRows.flushRows();
        }
        return rowCount;
    }

    private void emitRows(Segment segment, int[] columnIndexes, int block, EncodedBatch rows, boolean isPacked) {
        if (rows.rowCount() == 0) {
            return;
        }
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
