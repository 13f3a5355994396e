package com.sonmar.kafka.debezium.order;

import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The changes of one partition before a batch. The last ones are in memory, and earlier ones are read from Kafka again. */
final class PartitionHistory {
    private static final int MIN_READ_LENGTH = 64;
    private static final int MAX_READ_LENGTH = 32_768;

    private final int partition;
    private final RangeReader ranges;
    /** Every record from the first of these up to the batch. */
    private final Deque<RowChange> recentChanges = new ArrayDeque<>();

    private boolean isCompleteInMemory;
    private boolean isLastPositionKnown;
    private @Nullable SourcePosition lastPosition;

    /** The earliest timestamp and the earliest position of a batch. The timestamp only extends a scan, to events with equal positions. */
    record Bound(long timestamp, @Nullable SourcePosition position) {
        static final Bound WHOLE_TOPIC = new Bound(Long.MIN_VALUE, null);

        static Bound ofChanges(List<RowChange> changes) {
            return new Bound(
                    changes.stream().mapToLong(RowChange::timestamp).min().orElseThrow(),
                    changes.stream()
                            .map(RowChange::position)
                            .filter(Objects::nonNull)
                            .min(SourcePosition::comparePosition)
                            .orElse(null));
        }

        /** Returns whether an event at {@code other} may be later than one of the batch. */
        boolean admitsPosition(SourcePosition other) {
            return position != null && other.comparePosition(position) > 0;
        }
    }

    PartitionHistory(int partition, RangeReader ranges) {
        this.partition = partition;
        this.ranges = ranges;
    }

    /** Adds the record after the last one. */
    void addChange(RowChange change, int maxRecentCount) {
        recentChanges.addLast(change);
        if (change.position() != null) {
            lastPosition = change.position();
            isLastPositionKnown = true;
        }
        while (recentChanges.size() > maxRecentCount) {
            recentChanges.removeFirst();
            isCompleteInMemory = false;
        }
    }

    /** Passes on the changes before {@code endOffset} in descending order, at least until one is earlier than {@code bound} in every respect. */
    void scanChanges(
            long endOffset,
            Bound bound,
            DebeziumEvents events,
            LongSupplier logStartOffset,
            Consumer<RowChange> action) {
        Scan scan = new Scan(bound, action);
        recentChanges.reversed().forEach(scan::visitChange);
        long end =
                recentChanges.isEmpty() ? endOffset : recentChanges.getFirst().offset();
        int length = MIN_READ_LENGTH;
        while (!isCompleteInMemory && !scan.isFinished()) {
            if (end == 0 || end <= logStartOffset.getAsLong()) {
                isLastPositionKnown = true;
                isCompleteInMemory =
                        recentChanges.isEmpty() || recentChanges.getFirst().offset() == scan.lastOffset;
                return;
            }
            long start = Math.max(logStartOffset.getAsLong(), end - length);
            List<RowChange> changes = new ArrayList<>();
            ranges.readRange(
                    Map.of(partition, start),
                    Map.of(partition, end),
                    record -> changes.add(events.describeChange(record)));
            changes.reversed().forEach(scan::visitChange);
            if (recentChanges.isEmpty()) {
                recentChanges.addAll(changes.subList(Math.max(0, changes.size() - MIN_READ_LENGTH), changes.size()));
            }
            length = Math.min(2 * length, MAX_READ_LENGTH);
            end = start;
        }
    }

    private final class Scan {
        private final Bound bound;
        private final Consumer<RowChange> action;
        private boolean isTimestampEarlier;
        private @Nullable SourcePosition position;
        private long lastOffset = -1;

        Scan(Bound bound, Consumer<RowChange> action) {
            this.bound = bound;
            this.action = action;
        }

        void visitChange(RowChange change) {
            action.accept(change);
            lastOffset = change.offset();
            isTimestampEarlier = change.timestamp() < bound.timestamp();
            if (change.position() != null) {
                position = change.position();
                if (!isLastPositionKnown) {
                    lastPosition = position;
                    isLastPositionKnown = true;
                }
            }
        }

        boolean isFinished() {
            SourcePosition maxRemaining = position != null ? position : lastPosition;
            return isTimestampEarlier
                    && (bound.position() == null
                            || (isLastPositionKnown && (maxRemaining == null || !bound.admitsPosition(maxRemaining))));
        }
    }
}
