package com.sonmar.incremental.view;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.FragmentOutput;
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

/** Moves a view's state to other time conditions and another cut, forwards or backwards. Thread-safe. */
record ViewStepper(CachePeers peers, long maxStateBytes) {
    /** The parts of a window, from its start, that are read again for a group that has forgotten too much. */
    private static final List<Integer> REREAD_DIVISORS = List.of(64, 8);

    /** Between the additions and the removals of a step, a state has the groups of two windows. */
    private static final int MAX_TRANSIENT_SIZE_FACTOR = 3;

    /**
     * Returns the fragment's output from the locked {@code view}, or nothing if a state has forgotten too much. That happens
     * to an extremum or a sketch whose time bucket has almost left the window, so the window's oldest rows are counted again first.
     */
    Optional<Batch> computeOutput(
            IncrementalView view, FragmentOutput.@Nullable GroupLimit limit, boolean waitsForRows) {
        IncrementalView.Version version = view.getVersion();
        Optional<Batch> output = view.getTable().computeOriginalStates(limit);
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
            CacheResult oldest = requestDelta(
                    version, List.of(new ChangeWindow(kept, version.cut().positions())), null, waitsForRows);
            if (!oldest.hasOutput()
                    || !applyDelta(
                                    view,
                                    view.getTable(),
                                    version,
                                    CacheResult.ofDelta(oldest.getOutcome(), 0, oldest.getRemoved(), oldest.getAdded()))
                            .hasOutput()
                    || !applyDelta(view, view.getTable(), version, oldest).hasOutput()) {
                break;
            }
            output = view.getTable().computeOriginalStates(limit);
        }
        return output;
    }
    /**
     * Steps {@code view}, whose state the caller has locked. A step that fails or is canceled leaves the state unchanged.
     * A state that no step can reach {@code target} from is discarded, unless it is the newer one.
     */
    CacheResult stepView(IncrementalView view, IncrementalView.Version target, boolean waitsForRows) {
        IncrementalView.Version current = view.getVersion();
        CacheResult delta = computeDelta(current, target, waitsForRows);
        if (delta.hasOutput()) {
            return applyDelta(view, view.getTable(), target, delta);
        }
        if (delta.getOutcome() != CacheOutcome.COLD
                && current.cut().positions().isAtOrBefore(target.cut().positions())) {
            view.discardState();
        }
        return delta;
    }

    /** Returns what turns the state at {@code current} into that at {@code target}. */
    CacheResult computeDelta(IncrementalView.Version current, IncrementalView.Version target, boolean waitsForRows) {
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
        return requestDelta(target, List.of(new ChangeWindow(shift.stable(), positions)), removal, waitsForRows);
    }

    /** Returns what turns a state that has the rows of {@code windows} and of {@code removal} into that at {@code target}. */
    CacheResult requestDelta(
            IncrementalView.Version target,
            List<ChangeWindow> windows,
            CacheRequest.@Nullable Removal removal,
            boolean waitsForRows) {
        TimeConditions conditions = target.plan().conditions();
        TimeRanges added = windows.stream().map(ChangeWindow::times).reduce(conditions.times(), TimeRanges::subtract);
        return peers.computeDelta(new CacheRequest.Delta(
                target.cut(),
                target.cut().listShards(),
                target.plan().createDeltaFragment(),
                windows,
                added,
                removal,
                conditions.findUpcomingTimes(target.cut().getDefinition()),
                waitsForRows,
                Medium.MEMORY));
    }

    /** Makes {@code table}, with {@code delta}, the state of the locked {@code view}. The result has no batches. */
    CacheResult applyDelta(
            IncrementalView view, RetractableTable table, IncrementalView.Version target, CacheResult delta) {
        CacheOutcome outcome = CacheOutcome.NOT_SUBTRACTABLE;
        try {
            if (!tryAddStates(table, delta.getAdded())) {
                outcome = CacheOutcome.STATE_TOO_LARGE;
            } else if (delta.batches().isEmpty() || table.applyDelta(List.of(), delta.getRemoved())) {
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
    private boolean tryAddStates(RetractableTable table, List<Batch> added) {
        for (int index = 0; index < added.size(); index++) {
            if (index > 0 && table.getSizeInBytes() / MAX_TRANSIENT_SIZE_FACTOR > maxStateBytes) {
                return false;
            }
            table.addStates(added.get(index));
        }
        return true;
    }
}
