package com.sonmar.kafka.debezium.order;

import com.sonmar.kafka.debezium.decode.RowChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the last change of one key, whose records may be in several partitions. Within a partition, offsets give the order unless positions refute it. */
final class LatestChangeFinder {
    private final Map<Integer, RowChange> eventsByPartition = new HashMap<>(2);
    private final Map<Integer, RowChange> lastSentEventsByPartition = new HashMap<>(2);
    private final Map<Integer, RowChange> tombstonesByPartition = new HashMap<>(2);
    private boolean hasDeleteEvent;

    /** The nearest events of any key that have a position, before and after a tombstone in its partition. */
    record Neighbors(@Nullable RowChange previous, @Nullable RowChange next) {
        /** Returns the order of the tombstone relative to {@code event}, or 0 if that lies between the neighbors. */
        int compareWithEvent(RowChange event) {
            if (previous != null && EventOrder.compareEvents(event, previous) < 0) {
                return 1;
            }
            return next != null && EventOrder.compareEvents(next, event) < 0 ? -1 : 0;
        }
    }

    /** Takes each partition's changes in descending order of offset. */
    void addChange(RowChange change) {
        if (change.kind() == RowChange.Kind.TOMBSTONE) {
            tombstonesByPartition.putIfAbsent(change.partition(), change);
            return;
        }
        lastSentEventsByPartition.putIfAbsent(change.partition(), change);
        eventsByPartition.merge(
                change.partition(),
                change,
                (next, previous) -> EventOrder.isOlderThanPrevious(next, previous) ? previous : next);
        hasDeleteEvent |= change.kind() == RowChange.Kind.DELETE;
    }

    boolean hasDeleteEvent() {
        return hasDeleteEvent;
    }

    /**
     * Returns a change that leaves the key as its last one does.
     *
     * @param findNeighbors returns nothing for a tombstone whose delete event compaction cannot have removed
     * @param createError is called with two changes whose order matters and is unknown
     */
    RowChange findLatest(
            Function<RowChange, Optional<Neighbors>> findNeighbors,
            BiFunction<RowChange, RowChange, RuntimeException> createError) {
        if (eventsByPartition.isEmpty()) {
            return tombstonesByPartition.values().iterator().next();
        }
        RowChange event = findLatestEvent(createError);
        if (event.kind() == RowChange.Kind.DELETE) {
            return event;
        }
        RowChange undecided = null;
        for (RowChange tombstone : tombstonesByPartition.values()) {
            int order = compareTombstone(tombstone, event, findNeighbors);
            if (order > 0) {
                return tombstone;
            } else if (order == 0) {
                undecided = tombstone;
            }
        }
        if (undecided != null) {
            throw createError.apply(undecided, event);
        }
        return event;
    }

    private RowChange findLatestEvent(BiFunction<RowChange, RowChange, RuntimeException> createError) {
        RowChange latest = eventsByPartition.values().stream()
                .reduce((left, right) -> EventOrder.compareEvents(left, right) < 0 ? right : left)
                .orElseThrow();
        for (RowChange other : eventsByPartition.values()) {
            if (other.partition() != latest.partition()
                    && EventOrder.compareEvents(other, latest) >= 0
                    && !EventOrder.areInterchangeable(other, latest)) {
                throw createError.apply(other, latest);
            }
        }
        return latest;
    }

    /** A tombstone has no position. Its delete event has one, and removes the row by itself unless compaction has removed that event. */
    private int compareTombstone(
            RowChange tombstone, RowChange latestEvent, Function<RowChange, Optional<Neighbors>> findNeighbors) {
        RowChange lastSent = lastSentEventsByPartition.get(tombstone.partition());
        if (lastSent != null && (lastSent.offset() > tombstone.offset() || lastSent.kind() == RowChange.Kind.DELETE)) {
            return -1;
        }
        if (tombstone.partition() == latestEvent.partition()) {
            return 1;
        }
        return findNeighbors
                .apply(tombstone)
                .map(neighbors -> neighbors.compareWithEvent(latestEvent))
                .orElse(-1);
    }
}
