package com.sonmar.incremental.view;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.incremental.plan.TimeConditions;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves a view's state to other time conditions and another cut, forwards or backwards. A delta, a copy or an output is
 * reserved in the {@code memory} of the method that returns it. Thread-safe.
 */
record ViewStepper(CachePeers peers, MemoryPool pool, long maxStateBytes) {
    /** The parts of a window, from its start, that are read again for a group that has forgotten too much. */
    private static final List<Integer> REREAD_DIVISORS = List.of(64, 8);

    /** Between the additions and the removals of a step, a state has the groups of two windows. */
    private static final int MAX_TRANSIENT_SIZE_FACTOR = 3;

    /**
     * Returns the fragment's output from the locked {@code view}, or nothing if a state has forgotten too much. That happens
     * to an extremum or a sketch whose time bucket has almost left the window, so the window's oldest rows are counted again first.
     */
    Optional<Batch> computeOutput(
            IncrementalView view,
            FragmentOutput.@Nullable GroupLimit limit,
            boolean waitsForRows,
            MemoryBudget memory) {
        IncrementalView.Version version = view.getVersion();
        MemoryBudget.Reservation reservation = memory.createReservation();
        Optional<Batch> output = view.getTable(memory).computeOriginalStates(limit, reservation::resize);
        for (int index = 0;
                output.isEmpty()
                        && index < REREAD_DIVISORS.size()
                        && version.plan().groupsByTime();
                index++) {
            TimeRanges times = version.plan().conditions().times();
            long length = times.intersect(WindowShift.between(version.plan(), version.plan())
                                    .past())
                            .getLength()
                    / REREAD_DIVISORS.get(index);
            TimeRanges kept =
                    times.isEmpty() ? times : TimeRanges.of(times.getStart(0) + length + 1, TimeRanges.MAX_TIME);
            reservation.close();
            if (!recountRows(view, kept, waitsForRows)) {
                break;
            }
            output = view.getTable(memory).computeOriginalStates(limit, reservation::resize);
        }
        reservation.resize(output.map(Batch::getSizeInBytes).orElse(0L));
        return output;
    }

    /** Removes the rows outside {@code kept} from the state and adds them again. Returns whether both succeeded. */
    private boolean recountRows(IncrementalView view, TimeRanges kept, boolean waitsForRows) {
        IncrementalView.Version version = view.getVersion();
        try (MemoryBudget memory = pool.createBudget()) {
            CacheResult rows = requestDelta(
                    version, List.of(new ChangeWindow(kept, version.cut().positions())), null, waitsForRows, memory);
            return rows.hasOutput()
                    && applyDelta(
                                    view,
                                    view.getTable(memory),
                                    version,
                                    CacheResult.ofDelta(rows.getOutcome(), 0, rows.getRemoved(), rows.getAdded()))
                            .hasOutput()
                    && applyDelta(view, view.getTable(memory), version, rows).hasOutput();
        }
    }

    /**
     * Steps {@code view}, whose state the caller has locked. A step that fails or is canceled leaves the state unchanged.
     * A state that no step can reach {@code target} from is discarded, unless it is the newer one.
     */
    CacheResult stepView(IncrementalView view, IncrementalView.Version target, boolean waitsForRows) {
        IncrementalView.Version current = view.getVersion();
        CacheResult result = attemptStep(view, target, waitsForRows);
        if (!result.hasOutput()
                && result.getOutcome() != CacheOutcome.COLD
                && result.getOutcome() != CacheOutcome.MEMORY_IN_USE
                && current.cut().positions().isAtOrBefore(target.cut().positions())) {
            view.discardState();
        }
        return result;
    }

    /** Like {@link #stepView}, but keeps the state if there is no delta. */
    CacheResult attemptStep(IncrementalView view, IncrementalView.Version target, boolean waitsForRows) {
        try (MemoryBudget memory = pool.createBudget()) {
            CacheResult delta = computeDelta(view.getVersion(), target, waitsForRows, memory);
            return delta.hasOutput() ? applyDelta(view, view.getTable(memory), target, delta) : delta;
        }
    }

    /** Returns what turns the state at {@code current} into that at {@code target}. */
    CacheResult computeDelta(
            IncrementalView.Version current,
            IncrementalView.Version target,
            boolean waitsForRows,
            MemoryBudget memory) {
        if (!current.cut()
                .findChangedTimes(target.cut())
                .intersect(current.plan().conditions().times())
                .isEmpty()) {
            return CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE);
        }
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
        CacheRequest.Removal removal = shift.removed().isEmpty()
                ? null
                : new CacheRequest.Removal(
                        current.plan().createDeltaFragment(), new ChangeWindow(shift.removed(), positions));
        return requestDelta(
                target, List.of(new ChangeWindow(shift.stable(), positions)), removal, waitsForRows, memory);
    }

    /** Returns what turns a state that has the rows of {@code windows} and of {@code removal} into that at {@code target}. */
    CacheResult requestDelta(
            IncrementalView.Version target,
            List<ChangeWindow> windows,
            CacheRequest.@Nullable Removal removal,
            boolean waitsForRows,
            MemoryBudget memory) {
        TimeConditions conditions = target.plan().conditions();
        TimeRanges added = windows.stream().map(ChangeWindow::times).reduce(conditions.times(), TimeRanges::subtract);
        return peers.computeDelta(
                new CacheRequest.Delta(
                        target.cut(),
                        target.cut().listShards(),
                        target.plan().createDeltaFragment(),
                        windows,
                        added,
                        removal,
                        conditions.findUpcomingTimes(target.cut().getDefinition()),
                        waitsForRows,
                        Medium.MEMORY),
                memory);
    }

    /** Starts to load the rows that the next steps from {@code version} would read. The delta is empty. */
    CacheResult preloadRows(IncrementalView.Version version) {
        try (MemoryBudget memory = pool.createBudget()) {
            return requestDelta(
                    version,
                    List.of(new ChangeWindow(TimeRanges.ALL, version.cut().positions())),
                    null,
                    false,
                    memory);
        }
    }

    /** Makes {@code table}, with {@code delta}, the state of the locked {@code view}. The result has no batches. */
    CacheResult applyDelta(
            IncrementalView view, RetractableTable table, IncrementalView.Version target, CacheResult delta) {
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
