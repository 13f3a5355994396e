package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Runs the fragments of one delta request over a store's segments. They may have been planned for other definitions of its table. */
final class DeltaEvaluator {
    /** A bound that has moved finds its rows resident through a minute without the object store. */
    private static final Duration MOVING_BOUND_LOOKAHEAD = Duration.ofSeconds(90);

    private final SegmentStore store;
    private final PreparedScans preparedScans;
    private final CacheRequest.Delta request;
    private final DeltaScans scans;

    private record Input(DeltaInput source, PreparedScan scan) {}

    DeltaEvaluator(SegmentStore store, PreparedScans preparedScans, CacheRequest.Delta request, MemoryBudget memory) {
        this.preparedScans = preparedScans;
        this.store = store;
        this.request = request;
        scans = new DeltaScans(store.getSource().getContext().scheduler(), memory);
    }

    /** Returns whether the definition of the table in {@code store} has every column of {@code fragment}. */
    static boolean hasColumns(SegmentStore store, Fragment fragment) {
        return !new ColumnTranslation(fragment.table(), store.getSource().getTable())
                .translateColumns(fragment.columns())
                .contains(SegmentLayout.DROPPED);
    }

    CacheResult computeDelta() {
        return RefreshStage.LOCAL_DELTA.recordCall(this::evaluateRequest);
    }

    private CacheResult evaluateRequest() {
        Input input = prepareInput(request.input());
        Optional<CacheOutcome> miss =
                recordUse(input).or(() -> planAdditions(input)).or(this::planRemoval);
        if (miss.isEmpty() || miss.get() == CacheOutcome.COLD) {
            store.getLoader().prefetchTimes(describeRows(request.upcomingTimes(), input));
            if (request.removal() instanceof CacheRequest.Removal removal) {
                prefetchBeyond(removal.rows().times().unite(request.addedTimes()), input);
            }
        }
        return miss.map(this::describeMiss)
                .orElseGet(() -> RefreshStage.SEGMENT_SCAN.recordCall(
                        () -> scans.runScans(request.policy().allowsLongScans())));
    }

    private CacheResult describeMiss(CacheOutcome outcome) {
        return outcome != CacheOutcome.CHANGES_UNAVAILABLE
                ? CacheResult.of(outcome)
                : CacheResult.of(outcome)
                        .withWindows(request.windows().stream()
                                .map(window -> store.getChanges()
                                        .findDiscardedRows(window, request.cut().positions()))
                                .toList());
    }

    private Input prepareInput(DeltaInput source) {
        return new Input(
                source, preparedScans.getOrCreateScan(source, store.getSource().getTable()));
    }

    private Optional<CacheOutcome> recordUse(Input input) {
        if (input.scan.getColumns().contains(SegmentLayout.DROPPED)) {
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
                        input.source,
                        input.scan.getColumns(),
                        startTime,
                        request.policy().isRepeated())
                ? Optional.empty()
                : Optional.of(CacheOutcome.FIRST_EXECUTION);
    }

    private void prefetchBeyond(TimeRanges edges, Input input) {
        long lookahead = TimeColumn.fromDuration(input.source.fragment().table(), MOVING_BOUND_LOOKAHEAD);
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
            if (!store.getChanges().planReads(window, positions, input.scan.getColumns(), reads)) {
                return Optional.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
        }
        Optional<CacheOutcome> miss = store.planRows(
                describeRows(request.addedTimes(), input),
                positions,
                request.policy().waitsForRows(),
                reads);
        addScans(input, request.addedTimes().isEmpty() ? reads : SegmentRead.uniteReads(reads), false);
        return miss;
    }

    private Optional<CacheOutcome> planRemoval() {
        if (!(request.removal() instanceof CacheRequest.Removal(DeltaInput source, ChangeWindow rows))) {
            return Optional.empty();
        }
        Input input = prepareInput(source);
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
                input.scan.getColumns(),
                input.source.nowMicros(),
                request.medium(),
                request.policy().isRepeated());
    }

    private void addScans(Input input, List<SegmentRead> reads, boolean isInverted) {
        if (reads.isEmpty()) {
            return;
        }
        BitSet excludedShards = StoreSource.complementShards(request.cut(), request.shards());
        excludedShards.or(store.getSource().getExcludedShards());
        if (!excludedShards.isEmpty()) {
            reads.replaceAll(read -> read.excludeShards(excludedShards));
        }
        scans.addReads(input.scan, reads, isInverted);
    }
}
