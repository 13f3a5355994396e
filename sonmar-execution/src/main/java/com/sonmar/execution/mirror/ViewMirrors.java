package com.sonmar.execution.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.GroupChanges;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A gateway's {@link ViewMirror} objects and the states that it derives from them, within one memory limit. Thread-safe. */
public final class ViewMirrors {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(11);
    private static final Duration ACTIVE_PERIOD = Duration.ofMinutes(1);

    /** The views of one shape differ in their windows, and in the worker that has them. */
    private static final int MAX_MIRRORS_PER_SHAPE = 16;

    private static final int MAX_SHAPE_COUNT = 100_000;

    /** A mirror, with its indexes and removed rows, takes up to about this many times the bytes of its states. */
    private static final int MIRROR_SIZE_FACTOR = 6;

    /** A new mirror may take this fraction of the free memory, so that the largest are refused first and the others can grow. */
    private static final double MAX_FREE_FRACTION = 0.25;

    private final long maxBytes;
    private final AtomicLong nextMirrorId = new AtomicLong();

    /** A mirror's key is the ID of its view's table, and a state's key is its definition. */
    private final SizedLruCache entries;

    private final Cache<Integer, List<Long>> tableIdsByShape =
            CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).build();

    /** The sizes of the mirrors that found no room. */
    private final Cache<Integer, Long> refusedSizesByShape = CacheBuilder.newBuilder()
            .maximumSize(MAX_SHAPE_COUNT)
            .expireAfterWrite(IDLE_TIMEOUT)
            .build();

    public ViewMirrors(long maxBytes) {
        this.maxBytes = maxBytes;
        entries = SizedLruCache.create(maxBytes, IDLE_TIMEOUT);
    }

    /**
     * Returns the version of a mirror that has the groups of {@code fragment}, or nothing unless a view has them and they fit.
     *
     * @param shape equal for all refreshes of one view
     * @param reserver receives the estimated size of a new mirror before it is built, and may throw
     * @param reader returns the {@link GroupChanges#toBatches} of the view from one of the cursors, if it can
     */
    public Optional<ViewMirror.Version> refreshMirror(
            Fragment fragment,
            int shape,
            LongConsumer reserver,
            Function<List<ChangeCursor>, Optional<List<Batch>>> reader) {
        Map<ChangeCursor, ViewMirror.Version> starts = new LinkedHashMap<>();
        for (long tableId : Objects.requireNonNullElse(tableIdsByShape.getIfPresent(shape), List.<Long>of())) {
            if (entries.findValue(tableId) instanceof ViewMirror mirror) {
                mirror.findNewestVersion().ifPresent(newest -> starts.put(newest.cursor(), newest));
            }
        }
        if (refusedSizesByShape.getIfPresent(shape) instanceof Long refusedBytes
                && (starts.isEmpty() || refusedBytes > MAX_FREE_FRACTION * maxBytes)
                && !hasRoom(refusedBytes)) {
            return Optional.empty();
        }
        if (!(reader.apply(List.copyOf(starts.keySet())).orElse(null) instanceof List<Batch> batches)) {
            return Optional.empty();
        }
        RetractableAggregation aggregation =
                new RetractableAggregation((FragmentOutput.PartialAggregate) fragment.output());
        GroupChanges changes = GroupChanges.fromBatches(batches, aggregation.getStateTypes());
        if (changes.start() instanceof ChangeCursor cursor) {
            ViewMirror.Version start = requireNonNull(starts.get(cursor));
            ViewMirror.Version version = start.mirror()
                    .applyChanges(start, changes, fragment.context().nowMicros());
            retainMirror(shape, cursor.tableId(), start.mirror());
            return Optional.of(version);
        }
        long estimatedBytes = MIRROR_SIZE_FACTOR * Batches.getFlatSizeInBytes(changes.states());
        boolean isAdmitted = hasRoom(estimatedBytes);
        if (!isAdmitted) {
            refusedSizesByShape.put(shape, estimatedBytes);
        }
        if (estimatedBytes > MAX_FREE_FRACTION * maxBytes) {
            return Optional.empty();
        }
        reserver.accept(estimatedBytes);
        // A mirror that is not admitted serves only this query.
        ViewMirror mirror = new ViewMirror(
                nextMirrorId.incrementAndGet(),
                aggregation,
                changes,
                fragment.context().timeZone());
        ViewMirror.Version version = mirror.findNewestVersion().orElseThrow();
        if (isAdmitted) {
            retainMirror(shape, changes.end().tableId(), mirror);
        }
        return Optional.of(version);
    }

    /** Returns the state that {@code definition} has, which {@code factory} creates if it is absent. */
    public <T> T getOrCreateState(Object definition, Class<T> type, Supplier<T> factory) {
        synchronized (entries) {
            if (entries.findValue(definition) instanceof Object state) {
                return type.cast(state);
            }
            T state = factory.get();
            entries.putValue(definition, state, 0);
            return state;
        }
    }

    public void recordStateSize(Object definition, Object state, long sizeInBytes) {
        entries.putValue(definition, state, sizeInBytes);
    }

    /** Mirrors that displaced each other would each be transferred and indexed at every refresh. */
    private boolean hasRoom(long mirrorBytes) {
        return mirrorBytes <= MAX_FREE_FRACTION * entries.getFreeBytes(ACTIVE_PERIOD);
    }

    private void retainMirror(int shape, long tableId, ViewMirror mirror) {
        entries.putValue(tableId, mirror, mirror.getSizeInBytes());
        tableIdsByShape
                .asMap()
                .merge(
                        shape,
                        List.of(tableId),
                        (older, newer) -> Stream.concat(newer.stream(), older.stream())
                                .distinct()
                                .limit(MAX_MIRRORS_PER_SHAPE)
                                .toList());
    }
}
