package com.sonmar.incremental.cube;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.CubePlanner;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableKey;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the history of new views from cubes, which all panels of a shape share whatever their literals. Thread-safe. */
public final class Cubes {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);

    /** A moving window finds the slices that it reaches within this period computed. */
    private static final long READ_AHEAD_MICROS = TimeUnit.MINUTES.toMicros(2);

    /** With more, a read would cost more than a scan of the rows. */
    private static final int MAX_BREAKPOINT_COUNT = 1000;

    private final CubeContext context;
    private final DiskHistory diskHistory;
    private final AtomicBoolean hasLostSegment = new AtomicBoolean();
    private final ConcurrentMap<TableKey, TableCubes> tables = new ConcurrentHashMap<>();

    /** Excludes the eviction of a table while a slice is being requested of it. */
    private final ReadWriteLock evictionLock = new StampedLock().asReadWriteLock();

    public Cubes(CubeContext context) {
        this.context = context;
        diskHistory = new DiskHistory(context.peers());
    }

    public CacheResult readCube(CacheRequest.CubeRead request, MemoryBudget memory) {
        ViewPlan view = ViewPlan.create(request.fragment()).orElseThrow();
        CubePlan plan = CubePlanner.planCube(view.createBody(), request.liftedColumns());
        boolean wasInUse = diskHistory.isInUse(request.cut());
        if (diskHistory.recordShape(request, view, plan)) {
            dropCubes(request.cut());
        }
        try {
            return diskHistory.readRows(request, view, memory).orElseGet(() -> readSlices(request, view, plan, memory));
        } catch (SonmarException e) {
            if (wasInUse
                    || !diskHistory.isInUse(request.cut())
                    || Thread.currentThread().isInterrupted()) {
                throw e;
            }
            return readCube(request, memory);
        }
    }

    private CacheResult readSlices(
            CacheRequest.CubeRead request, ViewPlan view, @Nullable CubePlan plan, MemoryBudget memory) {
        if (plan == null || plan.breakpoints().size() > MAX_BREAKPOINT_COUNT) {
            return CacheResult.of(CacheOutcome.TOO_MANY_ROWS);
        }
        TimeRanges times = findCoveredTimes(view, request.cut()).intersect(request.times());
        SequencedMap<Slice, Cube.Entry> entries = new LinkedHashMap<>();
        boolean isReadAhead = request.purpose() == CacheRequest.CubePurpose.READ_AHEAD;
        List<Cube.Entry> requested = new ArrayList<>();
        Cube cube;
        evictionLock.readLock().lock();
        try {
            TableCubes table = tables.computeIfAbsent(request.cut().createKey(), _ -> createTableCubes(request.cut()));

            // A definition may have a literal that moves with the clock, so only a repeated one is read ahead.
            boolean isShared = table.getCubes().containsKey(plan.cube())
                    || (!isReadAhead
                            && plan.dimensionBounds()
                                    .ranges()
                                    .containsKey(plan.cube().findFirstDimension(request.liftedColumns())));
            cube = table.getCubes()
                    .computeIfAbsent(
                            plan.cube(),
                            definition -> new Cube(
                                    definition,
                                    definition.findFirstDimension(request.liftedColumns()),
                                    context.memory().withLossListener(() -> hasLostSegment.set(true))));
            if (cube.isRejected()) {
                return CacheResult.of(CacheOutcome.STATE_TOO_LARGE);
            }
            if (!isShared && request.purpose() != CacheRequest.CubePurpose.REPEATED_EXECUTION) {
                return CacheResult.of(CacheOutcome.FIRST_EXECUTION);
            }
            List<Slice> slices = Slice.coverTimes(times, plan.breakpoints(), cube::hasSlice);
            slices.forEach(slice -> entries.put(slice, cube.requestSlice(slice, !isReadAhead)));
            requested.addAll(entries.values());
            listNextSlices(times, plan, cube).forEach(slice -> requested.add(cube.requestSlice(slice, false)));
            if (requested.stream().anyMatch(entry -> entry.findStates().isEmpty())) {
                table.requestScans(request.cut());
            }
        } finally {
            evictionLock.readLock().unlock();
        }
        try {
            return isReadAhead
                    ? CacheResult.of(CacheOutcome.FROM_CUBE)
                    : new CubeQuery(cube, plan, request.fragment(), memory).readSlices(entries);
        } catch (SonmarException e) {
            requested.forEach(Cube.Entry::withdrawRequest);
            throw e;
        }
    }

    private TableCubes createTableCubes(TableCut cut) {
        TableCubes created = new TableCubes(context, cut);
        tables.values().stream()
                .filter(table -> table.getNewestCut().isPredecessorOf(cut))
                .max(Comparator.comparingLong(table -> table.getNewestCut().catalogVersion()))
                .ifPresent(created::inheritSlices);
        return created;
    }

    /** Fails the requests that wait for the table's cubes. */
    private void dropCubes(TableCut cut) {
        SonmarException failure = SqlState.QUERY_CANCELED.toException(
                "the history of table %s is loaded to disk instead",
                cut.getDefinition().name());
        evictionLock.writeLock().lock();
        try {
            if (tables.remove(cut.createKey()) instanceof TableCubes table) {
                table.getCubes().values().forEach(cube -> cube.failSlices(failure, false));
            }
        } finally {
            evictionLock.writeLock().unlock();
        }
    }

    public void addLateRows() {
        tables.values().forEach(TableCubes::addLateRows);
    }

    /** Frees idle slices, or all after the loss of a spilled one, and rejects the largest cubes beyond {@code maxBytes}. Returns the remaining size. */
    public long evictSlices(long maxBytes) {
        long minUseNanos = System.nanoTime() - (hasLostSegment.getAndSet(false) ? 0 : IDLE_TIMEOUT.toNanos());
        evictionLock.writeLock().lock();
        try {
            tables.values().forEach(table -> table.getCubes().values().removeIf(cube -> cube.evictSlices(minUseNanos)));
            tables.values().removeIf(table -> table.getCubes().isEmpty());
        } finally {
            evictionLock.writeLock().unlock();
        }
        long byteCount = 0;
        for (Map.Entry<Cube, Long> size : tables.values().stream()
                .flatMap(table -> table.getCubes().values().stream())
                .map(cube -> Map.entry(cube, cube.getSizeInBytes()))
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            if (byteCount + size.getValue() <= maxBytes) {
                byteCount += size.getValue();
            } else {
                size.getKey()
                        .failSlices(
                                SqlState.OUT_OF_MEMORY.toException(
                                        "a cube of %d bytes does not fit the cache", size.getValue()),
                                true);
            }
        }
        return byteCount;
    }

    /** Returns the history that certainly passes the view's window, from the oldest file on. */
    private TimeRanges findCoveredTimes(ViewPlan view, TableCut cut) {
        TimeRanges times = view.conditions()
                .findInteriorTimes()
                .intersect(TimeColumn.getHistory(cut.getDefinition(), view.getNowMicros()))
                .subtract(TimeRanges.NULLS);
        long minTime = ArchivedTimes.planFiles(context.snapshots().archive().loadSnapshot(cut.entry()), times)
                .getMinTime();
        return times.intersect(TimeRanges.of(Slice.alignToLongest(minTime), TimeRanges.MAX_TIME));
    }

    /** One window moves with the clock. Several, such as one hour of each holiday, may instead jump to the periods after them. */
    private static List<Slice> listNextSlices(TimeRanges times, CubePlan plan, Cube cube) {
        List<Slice> slices = new ArrayList<>();
        for (int range = 0; range < times.getRangeCount(); range++) {
            long start = times.getStart(range);
            long end = times.getEnd(range);
            boolean isPeriod = times.isPeriodic();
            for (long shift : isPeriod ? List.of(end - start) : List.of(READ_AHEAD_MICROS / 2, READ_AHEAD_MICROS)) {
                NavigableSet<Long> breakpoints = plan.breakpoints().subSet(start, end).stream()
                        .map(time -> time + shift)
                        .collect(Collectors.toCollection(TreeSet::new));
                slices.addAll(Slice.coverTimes(TimeRanges.of(start + shift, end + shift), breakpoints, cube::hasSlice));
            }
        }
        return slices;
    }
}
