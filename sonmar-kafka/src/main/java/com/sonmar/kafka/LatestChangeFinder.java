package com.sonmar.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the last change of one key, whose records may be in several partitions. Within a partition, offsets give the order unless positions refute it. */
final class LatestChangeFinder {
    private final Map<Integer, RowChange> eventsByPartition = new HashMap<>(2);
    private final Map<Integer, RowChange> lastSentEventsByPartition = new HashMap<>(2);
    private final Map<Integer, RowChange> tombstonesByPartition = new HashMap<>(2);
    private @Nullable RowChange newestDelete;

    /** The nearest events of any key that have a position, before and after a tombstone in its partition. */
    private @Nullable Map<RowChange, Neighbors> neighborsByTombstone;

    private record Neighbors(
            @Nullable RowChange previous, @Nullable RowChange next) {
        /** Returns whether the positions around a tombstone contradict its {@code order} relative to {@code event}. */
        boolean contradictsOrder(int order, RowChange event) {
            return order < 0
                    ? previous != null && event.hasEarlierPosition(previous)
                    : next != null && next.hasEarlierPosition(event);
        }
    }

    void setNeighbors(RowChange tombstone, @Nullable RowChange previous, @Nullable RowChange next) {
        if (neighborsByTombstone == null) {
            neighborsByTombstone = new HashMap<>(2);
        }
        neighborsByTombstone.put(tombstone, new Neighbors(previous, next));
    }

    /** Takes each partition's changes in descending order of offset. */
    void addChange(RowChange change) {
        if (change.kind() == RowChange.Kind.TOMBSTONE) {
            tombstonesByPartition.putIfAbsent(change.partition(), change);
            return;
        }
        lastSentEventsByPartition.putIfAbsent(change.partition(), change);
        eventsByPartition.merge(
                change.partition(), change, (next, previous) -> next.isOlderThanPrevious(previous) ? previous : next);
        if (change.kind() == RowChange.Kind.DELETE
                && (newestDelete == null || change.timestamp() > newestDelete.timestamp())) {
            newestDelete = change;
        }
    }

    /**
     * Returns a change that leaves the key as its last one does.
     *
     * @param mayLackDelete tells whether compaction may have removed the delete event of a tombstone
     * @param createError is called with two changes whose order matters and is unknown
     */
    RowChange findLatest(
            Predicate<RowChange> mayLackDelete, BiFunction<RowChange, RowChange, RuntimeException> createError) {
        if (eventsByPartition.isEmpty()) {
            return tombstonesByPartition.values().iterator().next();
        }
        RowChange event = findLatestEvent(createError);
        if (event.kind() == RowChange.Kind.DELETE) {
            return event;
        }
        List<RowChange> undecided = new ArrayList<>();
        for (RowChange tombstone : tombstonesByPartition.values()) {
            int order = compareTombstone(tombstone, event, mayLackDelete);
            if (order > 0) {
                return tombstone;
            } else if (order == 0) {
                undecided.add(tombstone);
            }
        }
        if (!undecided.isEmpty()) {
            throw createError.apply(undecided.getFirst(), event);
        }
        return event;
    }

    private RowChange findLatestEvent(BiFunction<RowChange, RowChange, RuntimeException> createError) {
        RowChange latest = eventsByPartition.values().stream()
                .reduce((left, right) -> left.compareEvent(right) < 0 ? right : left)
                .orElseThrow();
        for (RowChange other : eventsByPartition.values()) {
            boolean areDeletes = other.kind() == RowChange.Kind.DELETE && latest.kind() == RowChange.Kind.DELETE;
            if (other.partition() != latest.partition() && !areDeletes && other.compareEvent(latest) >= 0) {
                throw createError.apply(other, latest);
            }
        }
        return latest;
    }

    /**
     * A tombstone has no position, but follows a delete event, which has one. So it counts only if that event is not known to precede
     * {@code latestEvent}. A delete event that has not arrived yet removes the row by itself.
     */
    private int compareTombstone(RowChange tombstone, RowChange latestEvent, Predicate<RowChange> mayLackDelete) {
        RowChange neighbor = lastSentEventsByPartition.get(tombstone.partition());
        if (neighbor != null && (neighbor.offset() > tombstone.offset() || neighbor.kind() == RowChange.Kind.DELETE)) {
            return -1;
        }
        if (tombstone.partition() == latestEvent.partition()) {
            return 1;
        }
        int order = tombstone.compareTimestamp(latestEvent);
        Neighbors neighbors = neighborsByTombstone == null ? null : neighborsByTombstone.get(tombstone);
        if (neighbors != null && neighbors.contradictsOrder(order, latestEvent) && mayLackDelete.test(tombstone)) {
            return 0;
        }
        if (order < 0 || mayLackDelete.test(tombstone)) {
            return order;
        }
        // An earlier delete with a later timestamp shows that the producer's clock has stepped back.
        return order == 0 || (newestDelete != null && newestDelete.compareTimestamp(latestEvent) > 0) ? -1 : 1;
    }
}
