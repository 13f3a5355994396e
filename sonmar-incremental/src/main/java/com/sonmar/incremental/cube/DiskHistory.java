package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's history from segments on disk, once so many shapes need it that their cubes would cost more. A cube
 * aggregates every row for one shape, whereas sorted rows serve all shapes. Thread-safe.
 */
final class DiskHistory {
    /** Loading a row costs about ten times as much as adding it to a cube, and the views still have to read it. */
    static final int MIN_SHAPE_COUNT = 32;

    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);

    private final CachePeers peers;

    /** The first {@link #MIN_SHAPE_COUNT} shapes. */
    private final Cache<Long, Set<CubeDefinition>> shapesByTableId = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(IDLE_TIMEOUT)
            .build();

    DiskHistory(CachePeers peers) {
        this.peers = peers;
    }

    boolean isInUse(TableCut cut) {
        return getShapes(cut).size() >= MIN_SHAPE_COUNT;
    }

    /** Returns whether this request is the one with which the table has enough shapes. */
    synchronized boolean recordShape(CacheRequest.CubeRead request, ViewPlan view, @Nullable CubePlan plan) {
        return plan != null
                && request.purpose() != CacheRequest.CubePurpose.READ_AHEAD
                && request.purpose() != CacheRequest.CubePurpose.LOAD_AHEAD
                && !isInUse(request.cut())
                && isPanel(request)
                && !view.findHistory().isPeriodic()
                && getShapes(request.cut()).add(plan.cube())
                && isInUse(request.cut());
    }

    /** Returns nothing if a cube should answer, or the rows do not fit. */
    Optional<CacheResult> readRows(CacheRequest.CubeRead request, ViewPlan view, MemoryBudget memory) {
        TableCut cut = request.cut();
        TimeRanges times = view.findHistory().intersect(request.times());
        if (request.purpose() == CacheRequest.CubePurpose.LOAD_AHEAD && !isInUse(cut)) {
            return Optional.of(CacheResult.of(CacheOutcome.COLD));
        }
        if (request.purpose() == CacheRequest.CubePurpose.READ_AHEAD || !isInUse(cut)) {
            return Optional.empty();
        }
        if (!isPanel(request) && !isLiveWindow(view)) {
            return Optional.of(CacheResult.of(CacheOutcome.FIRST_EXECUTION));
        }
        boolean isReadAhead = request.purpose() == CacheRequest.CubePurpose.LOAD_AHEAD;
        CacheResult delta = peers.computeDelta(
                new CacheRequest.Delta(
                        cut,
                        cut.listShards(),
                        new DeltaInput.Unprepared(view.omitWindow(request.fragment())),
                        List.of(),
                        isReadAhead ? TimeRanges.NONE : times,
                        null,
                        isReadAhead ? times.unite(times.findNextPeriods()) : TimeRanges.NONE,
                        new LoadPolicy(true, isPanel(request)),
                        Medium.DISK),
                memory);
        if (!delta.hasOutput()) {
            return delta.getOutcome() == CacheOutcome.TOO_MANY_ROWS && !isReadAhead
                    ? Optional.empty()
                    : Optional.of(delta);
        }
        return Optional.of(CacheResult.ofDelta(
                        CacheOutcome.FROM_DISK, delta.summary().readRowCount(), delta.getAdded(), delta.getRemoved())
                .withWindows(List.of(new ChangeWindow(times, cut.positions()))));
    }

    /** The first execution of a window that ends in recent times reads segments too, if repeated queries need its columns and times. */
    private static boolean isLiveWindow(ViewPlan view) {
        TimeRanges times = view.conditions().times();
        return !times.equals(view.findHistory()) && times.getStart(0) > TimeRanges.MIN_TIME;
    }

    private Set<CubeDefinition> getShapes(TableCut cut) {
        return shapesByTableId.get(cut.getDefinition().id(), _ -> ConcurrentHashMap.newKeySet());
    }

    /** A query that has not been repeated is probably a panel if it selects by a column whose values differ between panels. */
    private static boolean isPanel(CacheRequest.CubeRead request) {
        return request.purpose() != CacheRequest.CubePurpose.FIRST_EXECUTION
                || request.liftedColumns().stream()
                        .anyMatch(request.fragment().bounds().ranges()::containsKey);
    }
}
