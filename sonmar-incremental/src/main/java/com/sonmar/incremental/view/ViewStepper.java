package com.sonmar.incremental.view;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.SharedTask;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.incremental.plan.TimeConditions;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a view's state to other time conditions and another cut, forwards or backwards. A delta, a copy or an output is
 * reserved in the {@code memory} of the method that returns it. Thread-safe.
 */
record ViewStepper(CachePeers peers, TableSnapshots snapshots, MemoryPool pool, long maxStateBytes) {
    /** The parts of a window, from its start, that are read again for a group that has forgotten too much. */
    private static final List<Integer> REREAD_DIVISORS = List.of(64, 8);

    /** Between the additions and the removals of a step, a state has the groups of two windows. */
    private static final int MAX_TRANSIENT_SIZE_FACTOR = 3;

    private static final Duration ABANDONED_CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

    /**
     * Steps {@code view} to {@code target}, and returns its output there. A step that fails or is canceled leaves the state unchanged.
     * A state that no step can reach {@code target} from is discarded, unless it is the newer one.
     */
    CacheResult readView(IncrementalView view, IncrementalView.Version target, LoadPolicy policy, MemoryBudget memory) {
        return runStep(
                view,
                target,
                policy,
                true,
                step -> RefreshStage.OUTPUT
                        .recordCall(() -> computeOutput(view, target, policy, memory))
                        .map(output -> output.hasOutput()
                                ? CacheResult.of(
                                        step.getOutcome(), step.summary().readRowCount(), output.batches())
                                : output));
    }

    /**
     * Like {@link #readView}, for a view that is behind. Such steps run one at a time in the order of their windows, and one that has begun
     * outlives its caller. See journal/bugs/canceled-catch-up-starts-over.md. Returns nothing if {@code target} needs no catch-up
     * when its turn comes. The output is not reserved.
     */
    Optional<CacheResult> catchUpView(IncrementalView view, IncrementalView.Version target, LoadPolicy policy) {
        // A running catch-up may wait for the waiting refreshes, so none of those may wait for it.
        view.getWaitingRefreshes().awaitEarlierRefreshes(target);
        view.getWaitingRefreshes().removeRefresh(target);
        AtomicBoolean isAwaited = new AtomicBoolean(true);
        long startTime = target.plan().conditions().times().findMinTime();
        Supplier<Optional<CacheResult>> step = () -> {
            if (!isAwaited.get() || !view.isBehind(target) || view.isOvertaken(target)) {
                return Optional.empty();
            }
            try (MemoryBudget memory = pool.createBudget()) {
                return Optional.of(readView(view, target, policy, memory));
            }
        };
        try {
            return new SharedTask<>(() -> view.getCatchUps().runTask(() -> startTime, step), ABANDONED_CATCH_UP_TIMEOUT)
                    .awaitResult();
        } finally {
            isAwaited.set(false);
        }
    }

    /** Like {@link #readView}, without an output. Unless {@code discardsState}, a state that has no delta is kept. */
    CacheResult stepView(IncrementalView view, IncrementalView.Version target, boolean discardsState) {
        return runStep(view, target, LoadPolicy.NON_WAITING, discardsState, Optional::of);
    }

    /** {@code reader} runs before the next step changes the state. It returns nothing if the view has left {@code target} anyway. */
    private CacheResult runStep(
            IncrementalView view,
            IncrementalView.Version target,
            LoadPolicy policy,
            boolean discardsState,
            Function<CacheResult, Optional<CacheResult>> reader) {
        while (view.hasState()) {
            try (StepQueue.Step step = view.addStep(target)) {
                Optional<CacheResult> result = attemptStep(view, step, target, policy, discardsState);
                if (result.filter(CacheResult::hasOutput).isPresent()) {
                    step.markApplied();
                    result = result.flatMap(reader);
                }
                if (result.isPresent()) {
                    return result.get();
                }
            }
        }
        return CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE);
    }

    /** Returns nothing if the view does not have the state from which {@code step} starts. */
    private Optional<CacheResult> attemptStep(
            IncrementalView view,
            StepQueue.Step step,
            IncrementalView.Version target,
            LoadPolicy policy,
            boolean discardsState) {
        IncrementalView.Version start = step.getStart();
        try (MemoryBudget memory = pool.createBudget()) {
            CacheResult delta = RefreshStage.GROUP_DELTA.recordCall(() -> computeDelta(start, target, policy, memory));
            if (delta.getOutcome() == CacheOutcome.COLD || delta.getOutcome() == CacheOutcome.MEMORY_IN_USE) {
                return Optional.of(delta);
            }
            long waitStartNanos = System.nanoTime();
            step.awaitPreviousStep();
            return view.accessVersion(start, () -> {
                RefreshStage.VIEW_WAIT.recordSince(waitStartNanos);
                if (delta.hasOutput()) {
                    return RefreshStage.APPLY.recordCall(() -> applyDelta(view, view.getTable(memory), target, delta));
                }
                if (discardsState
                        && start.cut().positions().isAtOrBefore(target.cut().positions())) {
                    view.discardState();
                }
                return delta;
            });
        }
    }

    /**
     * Returns nothing if {@code view} has left {@code version}, and discards a state that has forgotten too much. That happens to an
     * extremum or a sketch whose time bucket has almost left the window, so the window's oldest rows are counted again first.
     */
    private Optional<CacheResult> computeOutput(
            IncrementalView view, IncrementalView.Version version, LoadPolicy policy, MemoryBudget memory) {
        MemoryBudget.Reservation reservation = memory.createReservation();
        for (int attempt = 0; ; attempt++) {
            boolean isLastAttempt =
                    attempt == REREAD_DIVISORS.size() || !version.plan().groupsByTime();
            Optional<CacheResult> result = view.accessVersion(version, () -> {
                Optional<List<Batch>> output = version.plan().readOutput(view.getTable(memory), reservation::resize);
                reservation.resize(output.stream()
                        .flatMap(List::stream)
                        .mapToLong(Batch::getSizeInBytes)
                        .sum());
                if (output.isEmpty() && isLastAttempt) {
                    view.discardState();
                }
                return output.map(states -> CacheResult.of(CacheOutcome.REFRESHED, 0, states))
                        .orElseGet(() -> CacheResult.of(CacheOutcome.NOT_SUBTRACTABLE));
            });
            if (isLastAttempt || result.isEmpty() || result.get().hasOutput()) {
                return result;
            }
            recountOldestRows(view, version, REREAD_DIVISORS.get(attempt), policy);
        }
    }

    /** Removes the first of {@code divisor} parts of the window from the state and adds it again, if its rows can be read. */
    private void recountOldestRows(
            IncrementalView view, IncrementalView.Version version, int divisor, LoadPolicy policy) {
        TimeRanges times = version.plan().conditions().times();
        long length = times.intersect(WindowShift.between(version.plan(), version.plan())
                                .past())
                        .getLength()
                / divisor;
        TimeRanges kept = times.isEmpty() ? times : TimeRanges.of(times.getStart(0) + length + 1, TimeRanges.MAX_TIME);
        try (MemoryBudget memory = pool.createBudget()) {
            CacheResult rows = requestDelta(
                    version, List.of(new ChangeWindow(kept, version.cut().positions())), null, policy, memory);
            if (rows.hasOutput()) {
                CacheResult inverse = CacheResult.ofDelta(rows.getOutcome(), 0, rows.getRemoved(), rows.getAdded());
                view.accessVersion(
                        version,
                        () -> applyDelta(view, view.getTable(memory), version, inverse)
                                        .hasOutput()
                                && applyDelta(view, view.getTable(memory), version, rows)
                                        .hasOutput());
            }
        }
    }

    /** Returns what turns the state at {@code current} into that at {@code target}. */
    CacheResult computeDelta(
            IncrementalView.Version current, IncrementalView.Version target, LoadPolicy policy, MemoryBudget memory) {
        if (current.cut()
                .findChangedTimes(target.cut())
                .intersect(current.plan().conditions().times())
                .isEmpty()) {
            return computeLogDelta(current, target, policy, memory);
        }
        CacheResult erased = ErasureDelta.computeDelta(peers, snapshots, current, target.cut(), memory);
        return erased.hasOutput()
                ? CacheResult.addDeltas(List.of(erased, computeLogDelta(current, target, policy, memory)))
                : erased;
    }

    private CacheResult computeLogDelta(
            IncrementalView.Version current, IncrementalView.Version target, LoadPolicy policy, MemoryBudget memory) {
        WindowShift shift = WindowShift.between(current.plan(), target.plan());
        Positions positions = current.cut().positions();
        if (shift.added().isEmpty()
                && shift.removed().isEmpty()
                && positions.equals(target.cut().positions())) {
            return CacheResult.of(CacheOutcome.REFRESHED);
        }
        if (!shift.isCheaperThanRestart()) {
            return CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE);
        }
        boolean isPanelReused = current.plan().panel() == target.plan().panel();
        CacheRequest.Removal removal = shift.removed().isEmpty()
                ? null
                : new CacheRequest.Removal(
                        current.plan().createDeltaInput(isPanelReused), new ChangeWindow(shift.removed(), positions));
        return requestDelta(
                target,
                target.plan().createDeltaInput(isPanelReused),
                List.of(new ChangeWindow(shift.stable(), positions)),
                removal,
                policy,
                memory);
    }

    /** Returns what turns a state that has the rows of {@code windows} and of {@code removal} into that at {@code target}. */
    CacheResult requestDelta(
            IncrementalView.Version target,
            List<ChangeWindow> windows,
            CacheRequest.@Nullable Removal removal,
            LoadPolicy policy,
            MemoryBudget memory) {
        return requestDelta(target, target.plan().createDeltaInput(false), windows, removal, policy, memory);
    }

    private CacheResult requestDelta(
            IncrementalView.Version target,
            DeltaInput input,
            List<ChangeWindow> windows,
            CacheRequest.@Nullable Removal removal,
            LoadPolicy policy,
            MemoryBudget memory) {
        return peers.computeDelta(createRequest(target, input, windows, removal, policy), memory);
    }

    private static CacheRequest.Delta createRequest(
            IncrementalView.Version target,
            DeltaInput input,
            List<ChangeWindow> windows,
            CacheRequest.@Nullable Removal removal,
            LoadPolicy policy) {
        TimeConditions conditions = target.plan().conditions();
        TimeRanges added = windows.stream().map(ChangeWindow::times).reduce(conditions.times(), TimeRanges::subtract);
        return new CacheRequest.Delta(
                target.cut(),
                target.cut().listShards(),
                input,
                windows,
                added,
                removal,
                conditions.findUpcomingTimes(target.cut().getDefinition()),
                policy,
                Medium.MEMORY);
    }

    /** Starts to load the rows that the next steps from {@code version} would read. The delta is empty. */
    CacheResult preloadRows(IncrementalView.Version version) {
        try (MemoryBudget memory = pool.createBudget()) {
            return peers.computeDelta(createPreload(version), memory);
        }
    }

    /** Like {@link #preloadRows}, but does not wait for other workers. */
    CacheResult schedulePreload(IncrementalView.Version version) {
        try (MemoryBudget memory = pool.createBudget()) {
            return peers.schedulePreload(createPreload(version), memory);
        }
    }

    private static CacheRequest.Delta createPreload(IncrementalView.Version version) {
        return createRequest(
                version,
                version.plan().createPreloadInput(),
                List.of(new ChangeWindow(
                        version.plan().conditions().times(), version.cut().positions())),
                null,
                LoadPolicy.NON_WAITING);
    }

    /** Makes {@code table}, with {@code delta}, the state of the locked {@code view}. The result has no batches. */
    CacheResult applyDelta(
            IncrementalView view, RetractableTable table, IncrementalView.Version target, CacheResult delta) {
        view.getForecast().recordDelta(delta);
        CacheOutcome outcome = CacheOutcome.NOT_SUBTRACTABLE;
        try {
            if (!tryAddStates(view, table, delta.getAdded())) {
                outcome = CacheOutcome.STATE_TOO_LARGE;
            } else if (table.subtractStates(delta.getRemoved())) {
                if (!delta.batches().isEmpty()) {
                    dropEmptyGroups(table);
                }
                outcome =
                        table.getSizeInBytes() > maxStateBytes ? CacheOutcome.STATE_TOO_LARGE : CacheOutcome.REFRESHED;
            }
        } finally {
            if (outcome.hasOutput()) {
                view.setTable(target, table);
                view.getCheckpoints().recordStep(delta.summary().readRowCount());
            } else {
                view.discardState();
            }
        }
        return CacheResult.of(outcome, delta.summary().readRowCount(), List.of());
    }

    /** Returns false as soon as {@code table} is too large to take another batch. */
    private boolean tryAddStates(IncrementalView view, RetractableTable table, List<Batch> added) {
        for (int index = 0; index < added.size(); index++) {
            if (index > 0 && table.getSizeInBytes() / MAX_TRANSIENT_SIZE_FACTOR > maxStateBytes) {
                return false;
            }
            table.addStates(added.get(index));
            view.recordStateSize(table.getSizeInBytes());
        }
        return true;
    }

    private void dropEmptyGroups(RetractableTable table) {
        try (MemoryBudget memory = pool.createBudget();
                MemoryBudget copies = memory.createCopyBudget()) {
            table.dropEmptyGroups(copies.createReservation()::resize);
        } catch (PoolExhaustedException _) {
            // The table is unchanged, and the next delta tries again.
        }
    }
}
