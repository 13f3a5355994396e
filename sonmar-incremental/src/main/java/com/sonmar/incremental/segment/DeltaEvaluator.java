package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.WideStepPermits;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs the fragments of one delta request over a store's segments. They may have been planned for other definitions of its table. */
final class DeltaEvaluator {
    /** Opening a segment costs about as much as scanning this many rows. */
    private static final int SEGMENT_COST = 1000;

    private static final int TASK_COST = 1_000_000;

    /** A bound that has moved finds its rows resident through a minute without the object store. */
    private static final Duration MOVING_BOUND_LOOKAHEAD = Duration.ofSeconds(90);

    private final SegmentStore store;
    private final CacheRequest.Delta request;
    private final MemoryBudget memory;
    private final List<Pass> passes = new ArrayList<>();
    private final List<FragmentExecutor> addingExecutors = new ArrayList<>();
    private final List<FragmentExecutor> removingExecutors = new ArrayList<>();

    /** A fragment, with its scan columns as the store numbers them. */
    private record Input(Fragment fragment, ColumnTranslation translation, List<Integer> columns) {
        static Input create(Fragment fragment, SegmentStore store) {
            ColumnTranslation translation =
                    new ColumnTranslation(fragment.table(), store.getSource().getTable());
            return new Input(fragment, translation, translation.translateColumns(fragment.columns()));
        }
    }

    /** The scans of one executor. */
    private record Pass(FragmentExecutor executor, List<Integer> columns, ScanPlan plan, List<Scan> scans) {}

    private record Scan(SegmentRead read, int[] rowRanges) {
        long getCost() {
            return SEGMENT_COST + RowRanges.countRows(rowRanges);
        }
    }

    DeltaEvaluator(SegmentStore store, CacheRequest.Delta request, MemoryBudget memory) {
        this.store = store;
        this.request = request;
        this.memory = memory;
    }

    /** Returns whether the definition of the table in {@code store} has every column of {@code fragment}. */
    static boolean hasColumns(SegmentStore store, Fragment fragment) {
        return !Input.create(fragment, store).columns.contains(SegmentLayout.DROPPED);
    }

    CacheResult computeDelta() {
        Input input = Input.create(request.fragment(), store);
        Optional<CacheOutcome> miss =
                recordUse(input).or(() -> planAdditions(input)).or(this::planRemoval);
        if (miss.isEmpty() || miss.get() == CacheOutcome.COLD) {
            store.getLoader().prefetchTimes(describeRows(request.upcomingTimes(), input));
            if (request.removal() instanceof CacheRequest.Removal removal) {
                prefetchBeyond(removal.rows().times().unite(request.addedTimes()), input);
            }
        }
        return miss.map(CacheResult::of).orElseGet(this::runScans);
    }

    private Optional<CacheOutcome> recordUse(Input input) {
        if (input.columns.contains(SegmentLayout.DROPPED)) {
            return Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
        }
        long startTime = Math.min(
                request.addedTimes().findMinTime(), request.upcomingTimes().findMinTime());
        for (ChangeWindow window : request.windows()) {
            startTime = Math.min(startTime, window.times().findMinTime());
        }
        if (request.removal() instanceof CacheRequest.Removal removal) {
            startTime = Math.min(startTime, removal.rows().times().findMinTime());
        }
        return store.recordUse(
                        input.fragment,
                        input.columns,
                        startTime,
                        request.policy().isRepeated())
                ? Optional.empty()
                : Optional.of(CacheOutcome.FIRST_EXECUTION);
    }

    private void prefetchBeyond(TimeRanges edges, Input input) {
        long lookahead = TimeColumn.fromDuration(input.fragment.table(), MOVING_BOUND_LOOKAHEAD);
        TimeRanges.Builder times = new TimeRanges.Builder();
        for (int range = 0; range < edges.getRangeCount(); range++) {
            times.addRange(edges.getEnd(range), LongMath.saturatedAdd(edges.getEnd(range), lookahead));
        }
        store.getLoader().prefetchTimes(describeRows(times.build(), input));
    }

    private Optional<CacheOutcome> planAdditions(Input input) {
        Positions positions = request.cut().positions();
        List<SegmentRead> reads = new ArrayList<>();
        for (ChangeWindow window : request.windows()) {
            if (!store.getChanges().planReads(window, positions, input.columns, reads)) {
                return Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
        }
        Optional<CacheOutcome> miss = store.planRows(
                describeRows(request.addedTimes(), input),
                positions,
                request.policy().waitsForRows(),
                reads);
        addScans(input, reads, false);
        return miss;
    }

    private Optional<CacheOutcome> planRemoval() {
        if (!(request.removal() instanceof CacheRequest.Removal(Fragment fragment, ChangeWindow rows))) {
            return Optional.empty();
        }
        Input input = Input.create(fragment, store);
        List<SegmentRead> reads = new ArrayList<>();
        Optional<CacheOutcome> miss = recordUse(input)
                .or(() -> store.planRows(
                        describeRows(rows.times(), input),
                        rows.positions(),
                        request.policy().waitsForRows(),
                        reads));
        addScans(input, reads, true);
        return miss;
    }

    private RequiredRows describeRows(TimeRanges times, Input input) {
        return new RequiredRows(
                times,
                input.columns,
                input.fragment.context().nowMicros(),
                request.medium(),
                request.policy().isRepeated());
    }

    private void addScans(Input input, List<SegmentRead> reads, boolean isInverted) {
        if (reads.isEmpty()) {
            return;
        }
        Fragment fragment = input.fragment;
        ScanPlan plan = ScanPlan.create(fragment);
        RowLookup lookup = new RowLookup(
                new ScanBounds(input.translation.translateKeys(fragment.bounds().ranges())));
        BitSet excludedShards = StoreSource.complementShards(request.cut(), request.shards());
        excludedShards.or(store.getSource().getExcludedShards());
        for (boolean isRemoval : List.of(false, true)) {
            List<Scan> scans = new ArrayList<>();
            for (SegmentRead read : reads) {
                int[] rowRanges = read.isRemoval() == isRemoval ? lookup.findRowRanges(read.segment()) : new int[0];
                if (rowRanges.length > 0) {
                    scans.add(new Scan(read.excludeShards(excludedShards), rowRanges));
                }
            }
            if (!scans.isEmpty()) {
                FragmentExecutor executor =
                        new FragmentExecutor(plan.remainingStages(), fragment.output(), fragment.context(), memory);
                (isRemoval == isInverted ? addingExecutors : removingExecutors).add(executor);
                passes.add(new Pass(executor, input.columns, plan, scans));
            }
        }
    }

    private CacheResult runScans() {
        List<Supplier<Long>> tasks = new ArrayList<>();
        long cost = 0;
        for (Pass pass : passes) {
            Batching.divideByWeight(pass.scans, Scan::getCost, TASK_COST)
                    .forEach(part -> tasks.add(() -> scanRows(pass, part)));
            cost += pass.scans.stream().mapToLong(Scan::getCost).sum();
        }
        List<Long> rowCounts = getScheduler().runTasks(cost, tasks);
        // The outputs repeat the tables, so they count towards the pool but not towards the request's limit.
        try (MemoryBudget outputs = memory.createCopyBudget()) {
            return CacheResult.ofDelta(
                    CacheOutcome.REFRESHED,
                    rowCounts.stream().mapToLong(Long::longValue).sum(),
                    finishAll(addingExecutors, outputs),
                    finishAll(removingExecutors, outputs));
        }
    }

    private long scanRows(Pass pass, List<Scan> part) {
        long[] rowCount = {0};
        WideStepPermits.PROCESS.runStep(() -> getScheduler()
                .borrowBuffers(buffers -> pass.executor.borrowSink(sink -> {
                    SegmentScanner scanner = new SegmentScanner(
                            pass.columns, pass.plan, getScheduler().getIndexes(), buffers, sink);
                    part.forEach(scan -> scanner.scanRows(scan.read, scan.rowRanges));
                    rowCount[0] = scanner.finishScan();
                })));
        return rowCount[0];
    }

    private RowScheduler getScheduler() {
        return store.getSource().getContext().scheduler();
    }

    private static List<Batch> finishAll(List<FragmentExecutor> executors, MemoryBudget outputs) {
        MemoryBudget.Reservation reservation = outputs.createReservation();
        List<Batch> batches = new ArrayList<>();
        for (FragmentExecutor executor : executors) {
            executor.finish(Runnable::run).forEach(batch -> {
                reservation.grow(batch.getSizeInBytes());
                batches.add(batch);
            });
        }
        return batches;
    }
}
