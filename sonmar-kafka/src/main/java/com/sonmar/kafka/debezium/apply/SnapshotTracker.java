package com.sonmar.kafka.debezium.apply;

import static java.util.Objects.requireNonNull;

import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.apply.SnapshotState.Generation;
import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.RowChange.SnapshotMarker;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Derives the {@link SnapshotState} from a topic's events, and throws where they show that the table may be wrong. */
public record SnapshotTracker(TopicInspector inspector, BooleanSupplier isCompacted) {
    /** The state after the first {@code changeCount} changes of a batch. */
    public record Step(SnapshotState state, int changeCount) {}

    /**
     * Takes {@code changes} up to a repeated snapshot, which must start a batch.
     *
     * @param readBucketEnds returns {@link Generation#bucketEnds} for the rows of all earlier batches
     */
    public Step addChanges(
            SnapshotState startState,
            List<RowChange> changes,
            int partitionCount,
            Supplier<List<Long>> readBucketEnds) {
        SnapshotState state = startState;
        for (int index = 0; index < changes.size(); index++) {
            RowChange change = changes.get(index);
            if (!(change.position() instanceof SourcePosition position)) {
                continue;
            }
            checkConnector(state, change);
            if (startsSnapshot(state, change)) {
                if (index > 0) {
                    return new Step(state, index);
                }
                state = startGeneration(state, change, partitionCount, readBucketEnds);
            }
            if (state.generation() instanceof Generation generation) {
                state = addToGeneration(state, generation, change, partitionCount);
            }
            SourcePosition maxPosition = state.maxPosition();
            state = new SnapshotState(
                    change.connectorHash() != 0 ? change.connectorHash() : state.connectorHash(),
                    change.runHash(),
                    state.snapshotPosition(),
                    maxPosition == null || maxPosition.isCertainlyBefore(position) ? position : maxPosition,
                    state.hasStreamedCommit() || position.hasSequence(),
                    state.generation());
        }
        return new Step(state, changes.size());
    }

    /** Ends a snapshot that has only the read of a table's single row. Call it when the topic has been idle for some time. */
    public SnapshotState endIdleSnapshot(SnapshotState state, int partitionCount) {
        return state.generation() instanceof Generation generation
                        && generation.endOffsets() == null
                        && generation.marker() == SnapshotMarker.FIRST
                ? endGeneration(state, generation, partitionCount)
                : state;
    }

    private static void checkConnector(SnapshotState state, RowChange change) {
        if (change.connectorHash() != 0
                && state.connectorHash() != 0
                && change.connectorHash() != state.connectorHash()) {
            throw SourceStoppedException.requireReload(
                    "the event at offset %s is of a second connector, which needs its own topic",
                    change.formatOffset());
        }
    }

    /** A run of a connector starts with its initial snapshot, so a later snapshot of that run is a blocking one. */
    private static boolean startsSnapshot(SnapshotState state, RowChange change) {
        return change.marker() != SnapshotMarker.NONE
                && !Objects.equals(change.position(), state.snapshotPosition())
                && (change.runHash() == 0 || change.runHash() != state.runHash());
    }

    private static SnapshotState startGeneration(
            SnapshotState state, RowChange read, int partitionCount, Supplier<List<Long>> readBucketEnds) {
        SourcePosition position = requireNonNull(read.position());
        Generation generation;
        if (state.maxPosition() instanceof SourcePosition maxPosition) {
            boolean isLatest = !position.isCertainlyBefore(maxPosition);
            if (!isLatest && partitionCount > 1) {
                throw SourceStoppedException.requireReload(
                        "the snapshot at offset %s has a lower position than an earlier event, so their order is unknown",
                        read.formatOffset());
            }
            // A blocking snapshot of PostgreSQL lacks the previous commit only in the first transaction after a
            // finished snapshot.
            boolean followsUnfinished = state.generation() instanceof Generation previous
                    && previous.isInitial()
                    && previous.isUnfinished();
            boolean isInitial =
                    isLatest && position.getLsn() != null && (state.hasStreamedCommit() || followsUnfinished);
            generation = new Generation(isInitial, readBucketEnds.get(), read.marker(), null);
        } else if (read.offset() > 0
                && (read.marker() == SnapshotMarker.FIRST || read.marker() == SnapshotMarker.FIRST_OF_TABLE)) {
            // The source has started within the topic, so the table may have rows of earlier events.
            generation = new Generation(false, readBucketEnds.get(), read.marker(), null);
        } else {
            generation = new Generation(true, List.of(), read.marker(), null);
        }
        return new SnapshotState(state.connectorHash(), state.runHash(), position, position, false, generation);
    }

    private SnapshotState addToGeneration(
            SnapshotState state, Generation generation, RowChange change, int partitionCount) {
        SourcePosition position = requireNonNull(change.position());
        SourcePosition snapshotPosition = requireNonNull(state.snapshotPosition());
        if (partitionCount > 1 && !generation.bucketEnds().isEmpty() && position.isCommittedBefore(snapshotPosition)) {
            throw SourceStoppedException.requireReload(
                    "the event at offset %s is older than a repeated snapshot, but was read after its start",
                    change.formatOffset());
        }
        if (generation.endOffsets() != null) {
            return state;
        }
        boolean isOfSnapshot = change.marker() != SnapshotMarker.NONE && position.equals(snapshotPosition);
        if (isOfSnapshot && change.marker() != SnapshotMarker.LAST) {
            // Another partition can deliver the first read after others.
            return change.marker() == generation.marker() || change.marker() == SnapshotMarker.FIRST
                    ? state
                    : state.withGeneration(
                            new Generation(generation.isInitial(), generation.bucketEnds(), change.marker(), null));
        }
        // Compaction can remove the last read. Otherwise the connector has repeated the snapshot, and found the table
        // empty.
        if (!isOfSnapshot
                && generation.isUnfinished()
                && generation.isInitial()
                && snapshotPosition.getLsn() != null
                && change.runHash() != state.runHash()
                && !isCompacted.getAsBoolean()) {
            throw SourceStoppedException.requireReload(
                    "the connector restarted at offset %s without finishing its snapshot", change.formatOffset());
        }
        return endGeneration(state, generation, partitionCount);
    }

    private SnapshotState endGeneration(SnapshotState state, Generation generation, int partitionCount) {
        return state.withGeneration(
                generation.bucketEnds().isEmpty()
                        ? null
                        : new Generation(
                                generation.isInitial(),
                                generation.bucketEnds(),
                                SnapshotMarker.LAST,
                                inspector.readOffsets(partitionCount, OffsetSpec.latest())));
    }
}
