package com.sonmar.incremental.segment;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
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

    private final RowScheduler scheduler;
    private final MemoryBudget memory;
    private final List<Pass> passes = new ArrayList<>();

    /** The scans of one fragment whose rows have the same sign. */
    private final class Pass {
        private final boolean isRemoval;
        private final PreparedScan prepared;
        private final List<Scan> scans;
        private final long cost;
        private final FragmentExecutor rowExecutor;
        private final @Nullable RowCounter counter;

        /** Null until a scan has cells. */
        private @Nullable FragmentExecutor cellExecutor;

        Pass(boolean isRemoval, PreparedScan prepared, List<Scan> scans) {
            this.isRemoval = isRemoval;
            this.prepared = prepared;
            this.scans = scans;
            cost = scans.stream().mapToLong(Scan::cost).sum();
            rowExecutor = prepared.createRowExecutor(memory);
            counter = RowCounter.create(prepared, Lists.transform(scans, scan -> scan.read.segment()), cost, memory);
        }

        long getTaskCost() {
            return counter == null
                    ? TASK_COST
                    : Math.max(TASK_COST, (long) RowCounter.ROWS_PER_CODE * counter.getCodeCount());
        }

        void borrowSink(Consumer<Consumer<EncodedBatch>> action) {
            rowExecutor.borrowSink(
                    counter instanceof RowCounter rowCounter ? sink -> rowCounter.borrowSink(sink, action) : action);
        }

        synchronized FragmentExecutor getCellExecutor() {
            if (cellExecutor == null) {
                cellExecutor = prepared.createCellExecutor(memory);
            }
            return cellExecutor;
        }
    }

    private record Scan(SegmentRead read, int[] rowRanges, long cost) {}

    DeltaScans(RowScheduler scheduler, MemoryBudget memory) {
        this.scheduler = scheduler;
        this.memory = memory;
    }

    /** @param isInverted whether the reads' removed rows are added, and their added rows removed */
    void addReads(PreparedScan prepared, List<SegmentRead> reads, boolean isInverted) {
        RowLookup lookup = prepared.getLookup();
        for (boolean isRemoval : List.of(false, true)) {
            List<Scan> scans = new ArrayList<>();
            for (SegmentRead read : reads) {
                int[] rowRanges = read.isRemoval() == isRemoval ? lookup.findRowRanges(read.segment()) : new int[0];
                if (rowRanges.length > 0) {
                    scans.add(new Scan(read, rowRanges, SEGMENT_COST + RowRanges.countRows(rowRanges)));
                }
            }
            if (!scans.isEmpty()) {
                passes.add(new Pass(isRemoval != isInverted, prepared, scans));
            }
        }
    }

    CacheResult runScans(boolean allowsLongScans) {
        List<Supplier<Long>> tasks = new ArrayList<>();
        long cost = 0;
        for (Pass pass : passes) {
            Batching.divideByWeight(pass.scans, Scan::cost, pass.getTaskCost())
                    .forEach(part -> tasks.add(() -> runTask(pass, part)));
            cost += pass.cost;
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

    /** Returns the result of {@link SegmentScanner#finishScan}. */
    private long runTask(Pass pass, List<Scan> scans) {
        long[] rowCount = {0};
        WideStepPermits.PROCESS.runStep(() -> scheduler.borrowBuffers(buffers -> pass.borrowSink(sink -> {
            Consumer<EncodedBatch> cellSink =
                    cells -> pass.getCellExecutor().borrowSink(borrowed -> borrowed.accept(cells));
            RollupScanner rollups = new RollupScanner(
                    pass.prepared.getColumns(),
                    pass.prepared.getScanPlan(),
                    scheduler.getIndexes(),
                    buffers.pool(),
                    cellSink);
            SegmentScanner scanner = new SegmentScanner(
                    pass.prepared.getColumns(),
                    pass.prepared.getScanPlan(),
                    scheduler.getIndexes(),
                    buffers,
                    sink,
                    cellSink);
            for (Scan scan : scans) {
                if (!rollups.tryScanRollup(scan.read, RowRanges.countRows(scan.rowRanges))) {
                    scanner.scanRows(scan.read, scan.rowRanges);
                }
            }
            rowCount[0] = rollups.finishScan() + scanner.finishScan();
        })));
        return rowCount[0];
    }

    private List<Batch> finishPasses(boolean isRemoval, MemoryBudget outputs) {
        MemoryBudget.Reservation reservation = outputs.createReservation();
        List<Batch> batches = new ArrayList<>();
        Consumer<Batch> collector = batch -> {
            reservation.grow(batch.getSizeInBytes());
            batches.add(batch);
        };
        Consumer<FragmentExecutor> finisher =
                executor -> executor.finish(Runnable::run).forEach(collector);
        for (Pass pass : passes) {
            if (pass.isRemoval == isRemoval) {
                finisher.accept(pass.rowExecutor);
                if (pass.cellExecutor != null) {
                    finisher.accept(pass.cellExecutor);
                }
                if (pass.counter instanceof RowCounter counter && counter.hasRows()) {
                    scheduler
                            .runTasks(
                                    (long) RowCounter.ROWS_PER_CODE * counter.getCodeCount(),
                                    List.<Supplier<Batch>>of(counter::finishStates))
                            .forEach(collector);
                }
            }
        }
        return batches;
    }
}
