package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.segment.Segment;
import com.sonmar.incremental.segment.SegmentLayout;
import com.sonmar.incremental.segment.SegmentWriter;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The states of one {@link CubeDefinition} in some time slices of an append-only table. Thread-safe. */
final class Cube {
    /** A slice with more layers of late rows is merged. */
    private static final int MAX_SEGMENT_COUNT = 4;

    private static final int SLICE_OVERHEAD_BYTES = 256;

    private final CubeDefinition definition;
    private final SegmentWriter writer;
    private final ConcurrentMap<Slice, Entry> entries = new ConcurrentHashMap<>();
    private volatile boolean isRejected;
    private volatile long lastUseNanos = System.nanoTime();

    /** A slice's states at some positions, clustered by the dimension that panels select. */
    record States(List<Segment> segments, Positions positions) {}

    /** One slice, from its request on. */
    static final class Entry {
        private volatile CompletableFuture<States> states = new CompletableFuture<>();
        private volatile long lastUseNanos = System.nanoTime();
        private volatile boolean isAwaited;
        private final AtomicLong requestCount = new AtomicLong();

        /** A slice whose requests have all been withdrawn is not scanned. */
        void withdrawRequest() {
            requestCount.decrementAndGet();
        }

        private boolean isPending() {
            return !states.isDone() && requestCount.get() > 0;
        }

        States awaitStates() {
            return Futures.getResult(states);
        }

        Optional<States> findStates() {
            return Optional.of(states)
                    .filter(future -> future.state() == Future.State.SUCCESS)
                    .map(CompletableFuture::resultNow);
        }
    }

    Cube(CubeDefinition definition, int clusterDimension, SpillableMemory memory) {
        this.definition = definition;
        List<DataType> types = createTable().getStateTypes();
        writer = new SegmentWriter(
                new SegmentLayout(
                        IntStream.range(0, types.size()).boxed().toList(),
                        types,
                        SegmentLayout.NONE,
                        clusterDimension,
                        List.of()),
                memory,
                Medium.MEMORY);
    }

    CubeDefinition getDefinition() {
        return definition;
    }

    SegmentLayout getLayout() {
        return writer.layout();
    }

    /** Returns whether a slice had too many groups, or a row made an expression fail. */
    boolean isRejected() {
        return isRejected;
    }

    boolean hasSlice(Slice slice) {
        return entries.containsKey(slice);
    }

    Entry requestSlice(Slice slice, boolean isAwaited) {
        Entry entry = entries.computeIfAbsent(slice, _ -> new Entry());
        lastUseNanos = System.nanoTime();
        entry.lastUseNanos = lastUseNanos;
        entry.requestCount.incrementAndGet();
        if (isAwaited) {
            entry.isAwaited = true;
        }
        return entry;
    }

    /** Returns the slices that have been requested and not computed. */
    List<Slice> listPendingSlices(boolean onlyAwaited) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getValue().isPending() && (entry.getValue().isAwaited || !onlyAwaited))
                .map(Map.Entry::getKey)
                .toList();
    }

    Map<Slice, States> listStates() {
        Map<Slice, States> statesBySlice = new HashMap<>();
        entries.forEach((slice, entry) -> entry.findStates().ifPresent(states -> statesBySlice.put(slice, states)));
        return statesBySlice;
    }

    /** Adds {@code batches} of states to a slice, which then has its rows up to {@code positions}. */
    void addStates(Slice slice, List<Segment> previous, List<Batch> batches, Positions positions) {
        List<Segment> segments = new ArrayList<>(previous);
        if (!batches.isEmpty()) {
            GroupTable table = createTable();
            batches.forEach(table::mergeStates);
            if (segments.size() >= MAX_SEGMENT_COUNT) {
                Segment.listRows(segments, getLayout().columns())
                        .added()
                        .forEach(rows -> table.mergeStates(rows.decodeRows()));
                segments.clear();
            }
            segments.addAll(writer.writeSegments(List.of(EncodedBatch.of(table.getStates())), false));
        }
        States states = new States(segments, positions);
        if (entries.get(slice) instanceof Entry entry && !entry.states.complete(states)) {
            entry.states = CompletableFuture.completedFuture(states);
        }
    }

    /** Returns a cube with the computed slices that lie outside {@code changedTimes}. */
    Cube copyWithout(TimeRanges changedTimes) {
        Cube copy = new Cube(definition, getLayout().clusterColumn(), writer.memory());
        listStates().forEach((slice, states) -> {
            if (!changedTimes.overlaps(slice.start(), slice.end() - 1)) {
                copy.entries.computeIfAbsent(slice, _ -> new Entry()).states.complete(states);
            }
        });
        return copy;
    }

    void removeSlice(Slice slice) {
        entries.computeIfPresent(slice, (_, entry) -> entry.states.isDone() ? null : entry);
    }

    /** Fails every pending slice. Only a failure that the definition itself causes is remembered. */
    void failSlices(SonmarException failure, boolean isCausedByDefinition) {
        isRejected = isRejected || isCausedByDefinition;
        entries.values().removeIf(entry -> entry.states.completeExceptionally(failure) || isCausedByDefinition);
    }

    /** Frees the computed or withdrawn slices that were last used before {@code minUseNanos}. Returns whether the whole cube is that idle. */
    boolean evictSlices(long minUseNanos) {
        entries.values().removeIf(entry -> !entry.isPending() && entry.lastUseNanos - minUseNanos < 0);
        return entries.isEmpty() && lastUseNanos - minUseNanos < 0;
    }

    long getSizeInBytes() {
        return listStates().values().stream()
                .mapToLong(states -> SLICE_OVERHEAD_BYTES + Segment.countBytes(states.segments))
                .sum();
    }

    private GroupTable createTable() {
        return new GroupTable(ColumnMapping.getTypes(definition.dimensions()), definition.aggregates());
    }
}
