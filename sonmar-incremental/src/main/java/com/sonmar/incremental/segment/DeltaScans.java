package com.sonmar.incremental.segment;

import com.google.common.base.Suppliers;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.WideStepPermits;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aggregates reads of segments into the states that a delta adds and those that it removes. Used by one thread. */
final class DeltaScans {
    /** Opening a segment costs about as much as scanning this many rows. */
    private static final int SEGMENT_COST = 1000;

    private static final int TASK_COST = 1_000_000;
    private static final int MAX_SHORT_SCAN_COST = 2_000_000;

    /** The selectivity that is assumed of a scan that has not run. */
    private static final int ROWS_PER_SELECTED_ROW = 3;

    private final RowScheduler scheduler;
    private final MemoryBudget memory;
    private final List<Pass> passes = new ArrayList<>();

    /** The scans of one fragment whose rows have the same sign. {@code cells} is null if no scan has a rollup. */
    private record Pass(
            boolean isRemoval,
            List<Integer> columns,
            ScanPlan plan,
            FragmentExecutor executor,
            @Nullable CellPass cells,
            List<Scan> scans) {}

    /** {@code isEdge} says whether its partitions are those at a window's moving bound. */
    private record CellPass(long tableId, boolean isEdge, RollupPlan plan, FragmentExecutor executor) {}

    private record Scan(
            SegmentRead read, int[] rowRanges, @Nullable SegmentRollup rollup, long cost) {}

    DeltaScans(RowScheduler scheduler, MemoryBudget memory) {
        this.scheduler = scheduler;
        this.memory = memory;
    }

    /** @param isInverted whether the reads' removed rows are added, and their added rows removed */
    void addReads(PreparedScan prepared, List<SegmentRead> reads, boolean isInverted) {
        RowLookup lookup = prepared.getLookup();
        long tableId = prepared.getStoreTable().id();
        Supplier<@Nullable RollupPlan> rollupPlan =
                Suppliers.memoize(() -> scheduler.getRollups().planFragment(prepared));
        for (boolean isRemoval : List.of(false, true)) {
            List<Scan> scans = new ArrayList<>();
            boolean hasRollup = false;
            for (SegmentRead read : reads) {
                int[] rowRanges = read.isRemoval() == isRemoval ? lookup.findRowRanges(read.segment()) : new int[0];
                if (rowRanges.length > 0) {
                    scans.add(planScan(tableId, read, rowRanges, rollupPlan));
                    hasRollup |= scans.getLast().rollup != null;
                }
            }
            if (!scans.isEmpty()) {
                CellPass cells = hasRollup && rollupPlan.get() instanceof RollupPlan cellPlan
                        ? new CellPass(tableId, isInverted, cellPlan, prepared.createCellExecutor(cellPlan, memory))
                        : null;
                passes.add(new Pass(
                        isRemoval != isInverted,
                        prepared.getColumns(),
                        prepared.getScanPlan(),
                        prepared.createRowExecutor(memory),
                        cells,
                        scans));
            }
        }
    }

    CacheResult runScans(boolean allowsLongScans) {
        List<Supplier<Long>> tasks = new ArrayList<>();
        long cost = 0;
        for (Pass pass : passes) {
            Batching.divideByWeight(pass.scans, Scan::cost, TASK_COST)
                    .forEach(part -> tasks.add(() -> runTask(pass, part)));
            for (Scan scan : pass.scans) {
                cost += scan.cost;
            }
        }
        if (cost > MAX_SHORT_SCAN_COST && !allowsLongScans) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        List<Long> rowCounts = scheduler.runTasks(cost, tasks);
        // The outputs repeat the tables, so they count towards the pool but not towards the request's limit.
        try (MemoryBudget outputs = memory.createCopyBudget()) {
            return CacheResult.ofDelta(
                    CacheOutcome.REFRESHED,
                    rowCounts.stream().mapToLong(Long::longValue).sum(),
                    finishPasses(false, outputs),
                    finishPasses(true, outputs));
        }
    }

    private Scan planScan(long tableId, SegmentRead read, int[] rowRanges, Supplier<@Nullable RollupPlan> rollupPlan) {
        int rowCount = RowRanges.countRows(rowRanges);
        Segment segment = read.segment();
        if (rowCount >= SegmentRollups.MIN_ROW_COUNT
                && read.isWholeSegment()
                && rollupPlan.get() instanceof RollupPlan plan
                && scheduler.getRollups().chooseRollup(tableId, segment, plan, rowCount)
                        instanceof SegmentRollup rollup) {
            long cost = rollup.hasMeasures(plan.measures())
                    ? (long) rollup.estimateCellCount() * plan.cellCost()
                    : rowCount;
            return new Scan(read, rowRanges, rollup, SEGMENT_COST + cost);
        }
        return new Scan(read, rowRanges, null, SEGMENT_COST + rowCount);
    }

    /** Returns the number of rows and cells that the executors have received. */
    private long runTask(Pass pass, List<Scan> scans) {
        long[] rowCount = {0};
        WideStepPermits.PROCESS.runStep(() -> scheduler.borrowBuffers(buffers -> pass.executor.borrowSink(sink -> {
            SegmentScanner scanner = new SegmentScanner(pass.columns, pass.plan, scheduler.getIndexes(), buffers, sink);
            for (Scan scan : scans) {
                if (scan.rollup != null && pass.cells != null) {
                    rowCount[0] += scanCellsOrRows(pass.cells, scan.rollup, scan, scanner, buffers.pool());
                } else {
                    scanner.scanRows(scan.read, scan.rowRanges);
                }
            }
            rowCount[0] += scanner.finishScan();
        })));
        return rowCount[0];
    }

    /** Returns the number of cells. It decides late, so that requests that were planned together share the measures that they make pay. */
    private int scanCellsOrRows(
            CellPass cells, SegmentRollup rollup, Scan scan, SegmentScanner scanner, ArrayPool pool) {
        SegmentRollups rollups = scheduler.getRollups();
        Segment segment = scan.read.segment();
        boolean isEdge = cells.isEdge || SegmentRollups.isChangeSet(segment);
        int[] cellCount = {0};
        if (rollups.prepareMeasures(cells.tableId, segment, rollup, cells.plan, isEdge, pool)) {
            cells.executor.borrowSink(sink -> cellCount[0] = rollup.scanCells(segment, cells.plan, sink));
        }
        int rowCount = RowRanges.countRows(scan.rowRanges);
        long selectedCount =
                cellCount[0] == 0 ? scanner.scanRows(scan.read, scan.rowRanges) : rowCount / ROWS_PER_SELECTED_ROW;
        rollups.recordRead(cells.tableId, segment, rollup, cells.plan, rowCount, selectedCount);
        return cellCount[0];
    }

    private List<Batch> finishPasses(boolean isRemoval, MemoryBudget outputs) {
        MemoryBudget.Reservation reservation = outputs.createReservation();
        List<Batch> batches = new ArrayList<>();
        Consumer<FragmentExecutor> finisher =
                executor -> executor.finish(Runnable::run).forEach(batch -> {
                    reservation.grow(batch.getSizeInBytes());
                    batches.add(batch);
                });
        for (Pass pass : passes) {
            if (pass.isRemoval == isRemoval) {
                finisher.accept(pass.executor);
                if (pass.cells != null) {
                    finisher.accept(pass.cells.executor);
                }
            }
        }
        return batches;
    }
}
