package com.sonmar.incremental.view;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.summary.SummaryQuery;
import com.sonmar.incremental.summary.SummaryRead;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Computes a view's first state from the cheapest source: the view of a nearby window, a summary, a cube, or the segments alone. */
record ViewStarter(ViewRegistry registry, ViewStepper stepper, Archive archive, TableDemand demand) {
    /** Less history than this costs little to keep as segments, which serve every shape. */
    private static final long MIN_CUBE_ROW_COUNT = HeapLimit.scaleCount(2 << 10, 0, 2_000_000);

    /** With less history, one pass over its rows costs less than reading cells, edges and the log at every refresh. */
    private static final long MAX_UNSUMMARIZED_MICROS = SummaryTimes.DAY;

    /** Each delta reports the discarded times of one worker, and those of the others may differ by some minutes. */
    private static final int MAX_EXCLUSION_ATTEMPTS = 4;

    private static final CacheResult EMPTY_CUBE = CacheResult.of(CacheOutcome.FROM_CUBE);

    /** The result has no batches. */
    CacheResult startView(IncrementalView view, IncrementalView.Version target, LoadPolicy policy) {
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            return startFromNearestView(view, target, policy)
                    .or(() -> startFromSummary(view, target, memory))
                    .or(() -> startFromCube(view, target, memory))
                    .orElseGet(() -> installState(
                            view,
                            target,
                            List.of(),
                            stepper.requestDelta(target, List.of(), null, policy, memory),
                            CacheOutcome.FROM_SEGMENTS));
        }
    }

    /** Prepares the cube for the next windows of {@code version}, unless new views start from a summary by now. */
    CacheResult readAhead(IncrementalView.Version version, CacheRequest.CubePurpose purpose) {
        if (planSummaryRead(version).isPresent()) {
            return CacheResult.of(CacheOutcome.FROM_SUMMARY);
        }
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            return readCube(version, TimeRanges.ALL, purpose, memory);
        }
    }

    /** Returns whether only a view can read the summary that covers the history of {@code version}. */
    boolean hasKeyedSummary(IncrementalView.Version version) {
        return version.cut().getDefinition().isKeyed()
                && planSummaryRead(version).isPresent();
    }

    /** Reads the cells and the edges from which a view of {@code version} would start, so that other views find them cached. */
    CacheResult preloadCells(IncrementalView.Version version) {
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            planSummaryRead(version).ifPresent(read -> computeStates(version, Optional.of(read), EMPTY_CUBE, memory));
        }
        return CacheResult.of(CacheOutcome.REFRESHED);
    }

    /** Starts to load the periods that follow those of {@code version}, if views will start from their segments. */
    CacheResult preloadNextPeriods(IncrementalView.Version version) {
        TableCut cut = version.cut();
        TimeRanges next = version.plan().findHistory().findNextPeriods();
        if (next.isEmpty()
                || !demand.takePreloadTurn(cut.getDefinition(), next)
                || ArchivedTimes.planFiles(archive.loadSnapshot(cut.entry()), next)
                                .estimateRowCount()
                        >= MIN_CUBE_ROW_COUNT) {
            return CacheResult.of(CacheOutcome.REFRESHED);
        }
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            return stepper.peers()
                    .computeDelta(
                            new CacheRequest.Delta(
                                    cut,
                                    cut.listShards(),
                                    version.plan().createDeltaInput(false),
                                    List.of(),
                                    TimeRanges.NONE,
                                    null,
                                    next,
                                    LoadPolicy.NON_WAITING,
                                    Medium.MEMORY),
                            memory);
        }
    }

    private CacheResult readCube(
            IncrementalView.Version target, TimeRanges times, CacheRequest.CubePurpose purpose, MemoryBudget memory) {
        return stepper.peers()
                .readCube(
                        new CacheRequest.CubeRead(
                                target.cut(),
                                target.plan().createStateFragment(),
                                demand.listVaryingColumns(target.cut().getDefinition()),
                                times,
                                purpose),
                        memory);
    }

    private Optional<CacheResult> startFromNearestView(
            IncrementalView view, IncrementalView.Version target, LoadPolicy policy) {
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            return registry.findNearestView(view.getKey(), target.plan())
                    .filter(nearest -> {
                        WindowShift shift =
                                WindowShift.between(nearest.getVersion().plan(), target.plan());
                        return shift.getEdgeLength()
                                < shift.stable().intersect(shift.past()).getLength() / 4;
                    })
                    .flatMap(nearest -> nearest.copyState(memory))
                    .map(copy -> installState(
                            view,
                            target,
                            List.of(copy.states()),
                            stepper.computeDelta(copy.version(), target, policy, memory),
                            CacheOutcome.FROM_SEGMENTS))
                    .filter(result -> result.hasOutput() || result.getOutcome() == CacheOutcome.COLD);
        }
    }

    /**
     * The cells are the state at the snapshot's positions, from which an ordinary step continues. If the segments do not reach back
     * to those, or cannot hold the other rows, the gateway reads the same cells for a seed.
     */
    private Optional<CacheResult> startFromSummary(
            IncrementalView view, IncrementalView.Version target, MemoryBudget memory) {
        TableEntry table = target.cut().entry();
        TimeRanges history = target.plan().findHistory().intersect(SummaryTimes.SUPPORTED);
        SummaryIndex index = history.isEmpty() ? SummaryIndex.EMPTY : archive.loadSummaries(table);
        if (index.summaries().isEmpty()) {
            return Optional.empty();
        }
        if (!(planSummaryRead(target.plan().createStateFragment(), index, history)
                        .orElse(null)
                instanceof SummaryRead read)) {
            // Some stored states, such as a maximum of text, cannot start a retractable one.
            return history.getLength() > MAX_UNSUMMARIZED_MICROS
                            && !table.definition().isKeyed()
                    ? planSummaryRead(target.plan().getFragment(), index, history)
                            .map(_ -> CacheResult.of(CacheOutcome.NOT_SUBTRACTABLE))
                    : Optional.empty();
        }
        CacheResult states = computeSummaryStates(view, target, read, index, memory);
        return Optional.of(
                switch (states.getOutcome()) {
                    case CHANGES_UNAVAILABLE, FAILED, EVALUATION_ERROR -> CacheResult.of(CacheOutcome.TOO_MANY_ROWS);
                    default -> installState(view, target, List.of(), states, CacheOutcome.FROM_SUMMARY);
                });
    }

    /**
     * Of a long tail's changes only the late rows remain, so the cells of its other times cannot be stepped. A cube has those times as far
     * as they are history, and the segments have the rest.
     */
    private CacheResult computeSummaryStates(
            IncrementalView view,
            IncrementalView.Version target,
            SummaryRead read,
            SummaryIndex index,
            MemoryBudget memory) {
        CacheResult states = computeStates(target, Optional.of(read), EMPTY_CUBE, memory);
        TimeRanges excluded = TimeRanges.NONE;
        for (int attempt = 0; attempt < MAX_EXCLUSION_ATTEMPTS; attempt++) {
            TimeRanges discarded = findDiscardedTimes(target, states);
            if (discarded.subtract(excluded).isEmpty()) {
                break;
            }
            excluded = excluded.unite(discarded);
            Optional<SummaryRead> cells = read.query().excludeTimes(excluded).planRead(index);
            TimeRanges cubeTimes = excluded.alignOutward(SummaryTimes.HOUR)
                    .intersect(target.plan().findHistory())
                    .subtract(cells.map(SummaryRead::times).orElse(TimeRanges.NONE));
            CacheResult cube =
                    cubeTimes.isEmpty() ? EMPTY_CUBE : readCube(target, cubeTimes, chooseCubePurpose(view), memory);
            if (!cube.hasOutput()) {
                break;
            }
            states = computeStates(target, cells, cube, memory);
        }
        return states;
    }

    /** Returns the minutes of an append-only table whose changes {@code delta} has missed, and the recent times that the next trims reach. */
    private static TimeRanges findDiscardedTimes(IncrementalView.Version target, CacheResult delta) {
        TableDefinition table = target.cut().getDefinition();
        if (delta.getOutcome() != CacheOutcome.CHANGES_UNAVAILABLE || table.isKeyed()) {
            return TimeRanges.NONE;
        }
        TimeRanges minutes = delta.summary().windows().stream()
                .map(ChangeWindow::times)
                .reduce(TimeRanges.NONE, TimeRanges::unite)
                .alignOutward(SummaryTimes.MINUTE);
        // A cube of all times could cost far more than a scan of the tail.
        return minutes.isEmpty() || minutes.contains(TimeRanges.NULL_TIME)
                ? TimeRanges.NONE
                : TimeRanges.of(minutes.getStart(0), TimeRanges.MAX_TIME)
                        .subtract(TimeColumn.getHistory(table, target.plan().getNowMicros()))
                        .unite(minutes);
    }

    /** {@code cells} and the windows of {@code cube} have disjoint times. */
    private CacheResult computeStates(
            IncrementalView.Version target, Optional<SummaryRead> cells, CacheResult cube, MemoryBudget memory) {
        List<CacheResult> parts = new ArrayList<>(List.of(cube));
        List<ChangeWindow> windows = new ArrayList<>(cube.summary().windows());
        for (SummaryRead read :
                cells.map(first -> addEdgeRead(target, first, windows)).orElse(List.of())) {
            parts.addAll(scanCells(read, memory));
            windows.add(new ChangeWindow(
                    read.times(),
                    Positions.of(archive.loadCoverage(target.cut().entry()).positions())));
        }
        if (parts.stream().allMatch(CacheResult::hasOutput)) {
            parts.add(stepper.requestDelta(target, windows, null, LoadPolicy.WAITING, memory));
        }
        return CacheResult.addDeltas(parts);
    }

    /**
     * Returns {@code read}, and that of another summary for times that neither it nor {@code windows} has. An hourly summary of a day leaves
     * up to an hour of rows at each bound, which the minutes of a shorter one may cover.
     */
    private List<SummaryRead> addEdgeRead(
            IncrementalView.Version target, SummaryRead read, List<ChangeWindow> windows) {
        TimeRanges covered = windows.stream().map(ChangeWindow::times).reduce(read.times(), TimeRanges::unite);
        SummaryQuery edges = read.query().excludeTimes(covered);
        return edges.times().intersect(target.plan().findHistory()).isEmpty()
                ? List.of(read)
                : Stream.concat(
                                Stream.of(read),
                                edges
                                        .planRead(archive.loadSummaries(
                                                target.cut().entry()))
                                        .stream())
                        .toList();
    }

    private List<CacheResult> scanCells(SummaryRead read, MemoryBudget memory) {
        record CellScan(SplitScan scan, boolean isRemoval) {}
        List<CellScan> scans;
        try {
            scans = Stream.of(false, true)
                    .flatMap(isRemoval -> readCells(read, () -> read.listCellScans(archive, isRemoval)).stream()
                            .map(scan -> new CellScan(scan, isRemoval)))
                    .toList();
        } catch (SonmarException e) {
            return List.of(CacheResult.of(CacheOutcome.FAILED));
        }
        return TaskGroup.mapConcurrently(
                scans,
                scans.size(),
                cells -> CacheResult.catchFailure(() -> {
                    CacheResult states = readCells(read, () -> stepper.peers().runScan(cells.scan, memory));
                    return cells.isRemoval
                            ? CacheResult.ofDelta(
                                    states.getOutcome(), states.summary().readRowCount(), List.of(), states.batches())
                            : states;
                }));
    }

    /** Runs {@code reader}, which reads only files of the summary, and reports a missing or corrupt one. */
    private <T> T readCells(SummaryRead read, Supplier<T> reader) {
        try {
            return reader.get();
        } catch (SonmarException e) {
            if (ObjectStore.isDamage(e)) {
                stepper.peers()
                        .reportDamagedSummary(
                                read.layout().table().id(), read.layout().definition());
            }
            throw e;
        }
    }

    /** Returns the read with which a view of {@code version} would start. */
    private Optional<SummaryRead> planSummaryRead(IncrementalView.Version version) {
        SummaryIndex index = archive.loadSummaries(version.cut().entry());
        return index.summaries().isEmpty()
                ? Optional.empty()
                : planSummaryRead(
                        version.plan().createStateFragment(),
                        index,
                        version.plan().findHistory().intersect(SummaryTimes.SUPPORTED));
    }

    /** Returns nothing unless a summary covers all of {@code history}. */
    private static Optional<SummaryRead> planSummaryRead(Fragment fragment, SummaryIndex index, TimeRanges history) {
        return SummaryQuery.analyze(fragment)
                .filter(query -> query.findMissingTimes(index, Long.MAX_VALUE)
                        .intersect(history)
                        .isEmpty())
                .flatMap(query -> query.planRead(index));
    }

    private Optional<CacheResult> startFromCube(
            IncrementalView view, IncrementalView.Version target, MemoryBudget memory) {
        TableDefinition table = target.cut().getDefinition();
        TimeRanges history = target.plan().findHistory();
        if (table.isKeyed()
                || !TimeColumn.hasMicroseconds(table)
                || history.isEmpty()
                || ArchivedTimes.planFiles(archive.loadSnapshot(target.cut().entry()), history)
                                .estimateRowCount()
                        < MIN_CUBE_ROW_COUNT) {
            return Optional.empty();
        }
        CacheRequest.CubePurpose purpose = chooseCubePurpose(view);
        CacheResult cube = readCube(target, TimeRanges.ALL, purpose, memory);
        if (cube.getOutcome() == CacheOutcome.MEMORY_IN_USE) {
            return Optional.of(cube);
        }
        if (!cube.hasOutput()) {
            return purpose == CacheRequest.CubePurpose.REPEATED_EXECUTION
                    ? Optional.empty()
                    : Optional.of(CacheResult.of(CacheOutcome.FIRST_EXECUTION));
        }
        view.setReadAhead(
                cube.getOutcome() == CacheOutcome.FROM_DISK
                        ? CacheRequest.CubePurpose.LOAD_AHEAD
                        : CacheRequest.CubePurpose.READ_AHEAD);
        // Another serving group would have to read the history again, so this one waits for its missing rows.
        CacheResult remainder =
                stepper.requestDelta(target, cube.summary().windows(), null, LoadPolicy.WAITING, memory);
        return Optional.of(installState(
                view, target, List.of(), CacheResult.addDeltas(List.of(cube, remainder)), cube.getOutcome()));
    }

    private static CacheRequest.CubePurpose chooseCubePurpose(IncrementalView view) {
        return view.getUsage() == IncrementalView.Usage.EXECUTED_ONCE
                ? CacheRequest.CubePurpose.FIRST_EXECUTION
                : CacheRequest.CubePurpose.REPEATED_EXECUTION;
    }

    private CacheResult installState(
            IncrementalView view,
            IncrementalView.Version target,
            List<Batch> states,
            CacheResult delta,
            CacheOutcome source) {
        if (!delta.hasOutput()) {
            return delta;
        }
        CacheResult result = view.accessState(
                () -> stepper.applyDelta(view, IncrementalView.createTable(target.plan(), states), target, delta));
        return result.hasOutput() ? CacheResult.of(source, result.summary().readRowCount(), List.of()) : result;
    }
}
