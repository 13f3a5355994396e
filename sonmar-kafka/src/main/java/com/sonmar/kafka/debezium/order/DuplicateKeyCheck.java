package com.sonmar.kafka.debezium.order;

import com.google.common.hash.HashCode;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delete events that would remove another row than their own. With a deferrable primary key, a transaction can create a second
 * row with a key, and then delete the first. The result is valid only for a topic with one partition.
 */
final class DuplicateKeyCheck {
    private final Map<HashCode, KeyScan> scansByKey = new HashMap<>();
    private final Map<Integer, Long> startOffsets;

    /** The offsets from {@code rangeStart} to {@code rangeEnd} are consecutive, and each has a change of a known key. */
    private long rangeStart = -1;

    private long rangeEnd = -1;

    /** The position of the change at {@code rangeStart} if it is a read of an initial snapshot, before which deletes may be missing. */
    private @Nullable SourcePosition snapshotPosition;

    /** A create event, and the key's next event, which is a delete of the same transaction. */
    private static final class Candidate {
        private final RowChange create;
        private final RowChange delete;
        private @Nullable RowChange previous;

        Candidate(RowChange create, RowChange delete) {
            this.create = create;
            this.delete = delete;
        }

        boolean isKeyUpdate() {
            return create.isKeyUpdate() || delete.isKeyUpdate();
        }

        /** A plain insert may follow an unseen TRUNCATE. */
        boolean followsExistingRow() {
            return isKeyUpdate()
                    && previous != null
                    && !previous.removesRow()
                    && hasAscendingPositions(previous, create);
        }
    }

    private static final class KeyScan {
        private final List<Candidate> candidates = new ArrayList<>(0);
        private @Nullable RowChange next;
    }

    DuplicateKeyCheck(List<RowChange> batch, Map<Integer, Long> startOffsets) {
        this.startOffsets = startOffsets;
        for (RowChange change : batch) {
            if (change.kind() == RowChange.Kind.DELETE
                    && change.transactionId() >= 0
                    && change.keyHash() instanceof HashCode key) {
                scansByKey.put(key, new KeyScan());
            }
        }
    }

    /** Takes each partition's changes in descending order of offset. */
    void addChange(RowChange change) {
        if (change.keyHash() == null) {
            return;
        }
        if (change.offset() != rangeStart - 1
                || (snapshotPosition != null && !snapshotPosition.equals(change.position()))) {
            rangeEnd = change.offset();
        }
        snapshotPosition = isInitialRead(change) ? change.position() : null;
        rangeStart = change.offset();
        KeyScan scan = scansByKey.get(change.keyHash());
        // A later snapshot can read a row that is created after its position, so the key's event before it decides.
        if (scan == null || (change.kind() == RowChange.Kind.SNAPSHOT_READ && !isInitialRead(change))) {
            return;
        }
        RowChange next = scan.next;
        scan.next = change;
        // A TRUNCATE, or an event that compaction has removed, may have changed the row in between.
        if (next == null || next.offset() > rangeEnd) {
            return;
        }
        if (!scan.candidates.isEmpty() && scan.candidates.getLast().create.equals(next)) {
            scan.candidates.getLast().previous = change;
        }
        if (change.kind() == RowChange.Kind.CREATE
                && next.kind() == RowChange.Kind.DELETE
                && next.transactionId() == change.transactionId()
                && hasAscendingPositions(change, next)
                && isInBatch(next)) {
            scan.candidates.add(new Candidate(change, next));
        }
    }

    /**
     * Returns a delete event of the batch whose key had two rows. It reads at most one record from before the batch.
     *
     * @param findRecord returns nothing if compaction has removed the record
     */
    Optional<RowChange> findDelete(
            DebeziumEvents events, Function<RowChange, Optional<ConsumerRecord<byte[], byte[]>>> findRecord) {
        int earlierCreateCount = 0;
        for (KeyScan scan : scansByKey.values()) {
            for (Candidate candidate : scan.candidates) {
                byte[] delete = findRecord.apply(candidate.delete).orElseThrow().value();
                if (candidate.followsExistingRow()
                        || ((isInBatch(candidate.create) || earlierCreateCount++ == 0)
                                && findRecord
                                        .apply(candidate.create)
                                        .filter(create ->
                                                events.deletesOtherRow(create.value(), delete, candidate.isKeyUpdate()))
                                        .isPresent())) {
                    return Optional.of(candidate.delete);
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isInitialRead(RowChange change) {
        return change.marker() != RowChange.SnapshotMarker.NONE;
    }

    /** Returns false if {@code second} may be an earlier event that Debezium has sent again. */
    private static boolean hasAscendingPositions(RowChange first, RowChange second) {
        return first.position() instanceof SourcePosition earlier
                && second.position() instanceof SourcePosition later
                && earlier.hasLowerGlobalPosition(later)
                && earlier.isCertainlyBefore(later);
    }

    private boolean isInBatch(RowChange change) {
        return change.offset() >= startOffsets.getOrDefault(change.partition(), 0L);
    }
}
