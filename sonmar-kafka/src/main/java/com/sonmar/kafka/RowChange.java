package com.sonmar.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * What orders a record of a Debezium topic among the changes of its key. Its size does not depend on the record's.
 *
 * @param keyHash null if the record is malformed or changes no row
 * @param hasCreateTime whether {@code timestamp} is the producer's, and not the broker's
 * @param commitMillis the database's time of the change; -1 if the event has none
 * @param emitNanos Debezium's time of the event; -1 if the event has none
 * @param transactionId PostgreSQL's; -1 if the event has none
 * @param isKeyUpdate whether it is the delete or the create event of an update of the primary key
 * @param isInitialRead whether it is a read of a PostgreSQL snapshot that precedes the connector's first streamed commit
 * @param runHash the hash of the ID that Debezium assigns to each start of a connector; 0 if the record has none
 */
record RowChange(
        int partition,
        long offset,
        @Nullable HashCode keyHash,
        Kind kind,
        long timestamp,
        boolean hasCreateTime,
        @Nullable SourcePosition position,
        long commitMillis,
        long emitNanos,
        long transactionId,
        boolean isKeyUpdate,
        boolean isInitialRead,
        int runHash) {
    private static final Set<String> ROW_OPERATIONS = Set.of("c", "r", "u", "d");

    enum Kind {
        SNAPSHOT_READ,
        CREATE,
        UPDATE,
        DELETE,
        TOMBSTONE
    }

    static RowChange create(ConsumerRecord<byte[], byte[]> record, Optional<List<JsonNode>> key, JsonNode event) {
        Kind kind = switch (event.path("op").asText()) {
            case "r" -> Kind.SNAPSHOT_READ;
            case "c" -> Kind.CREATE;
            case "d" -> Kind.DELETE;
            default -> record.value() == null ? Kind.TOMBSTONE : Kind.UPDATE;
        };
        boolean changesRow = record.value() == null
                || ROW_OPERATIONS.contains(event.path("op").asText());
        return new RowChange(
                record.partition(),
                record.offset(),
                key.filter(_ -> changesRow)
                        .map(values -> Hashing.murmur3_128().hashUnencodedChars(values.toString()))
                        .orElse(null),
                kind,
                record.timestamp(),
                record.timestampType() == TimestampType.CREATE_TIME,
                SourcePosition.parsePosition(event.path("source")),
                getLong(event.path("source").path("ts_ms")),
                getLong(event.path("ts_ns")),
                getLong(event.path("source").path("txId")),
                record.headers().lastHeader("__debezium.oldkey") != null
                        || record.headers().lastHeader("__debezium.newkey") != null,
                kind == Kind.SNAPSHOT_READ
                        && event.path("source").path("sequence").asText().startsWith("[null,")
                        && !event.path("source").path("snapshot").asText().equals("incremental"),
                record.headers().lastHeader("__debezium.context.runId") instanceof Header runId
                        ? Arrays.hashCode(runId.value())
                        : 0);
    }

    boolean removesRow() {
        return kind == Kind.DELETE || kind == Kind.TOMBSTONE;
    }

    /** Returns -1, 0 or 1; 0 also if a timestamp is a broker's, which does not give the order of sending. */
    int compareTimestamp(RowChange other) {
        return hasCreateTime && other.hasCreateTime ? Long.compare(timestamp, other.timestamp) : 0;
    }

    /** Orders two events of one key as their database did. Returns -1 or 1, or 0 if they do not tell. */
    int compareEvent(RowChange other) {
        if (isCommittedBeforeRead(other)) {
            return -1;
        } else if (other.isCommittedBeforeRead(this)) {
            return 1;
        }
        int sendOrder =
                compareTimestamp(other) != 0 ? compareTimestamp(other) : compareTimes(emitNanos, other.emitNanos);
        int positionOrder = position == null || other.position == null ? 0 : position.comparePosition(other.position);
        if (positionOrder == 0) {
            return sendOrder;
        }
        if (sendOrder != -positionOrder || !isPositionDoubtful(other, positionOrder)) {
            return positionOrder;
        }
        return (sendOrder > 0 ? isStreamedAfterSnapshot(other) : other.isStreamedAfterSnapshot(this)) ? sendOrder : 0;
    }

    /** Debezium can send such a change again after the read. A later commit time indicates a database that was replaced. */
    private boolean isCommittedBeforeRead(RowChange read) {
        return kind != Kind.SNAPSHOT_READ
                && read.kind == Kind.SNAPSHOT_READ
                && position != null
                && read.position != null
                && position.isCommittedBefore(read.position)
                && compareTimes(commitMillis, read.commitMillis) <= 0;
    }

    /** The stream that follows a snapshot can start below its position. The database's clock confirms the order of sending. */
    private boolean isStreamedAfterSnapshot(RowChange read) {
        return kind != Kind.SNAPSHOT_READ
                && read.kind == Kind.SNAPSHOT_READ
                && compareTimes(timestamp, read.commitMillis) > 0;
    }

    /** Returns whether this event is older than {@code previous}, which has a lower offset in the same partition. */
    boolean isOlderThanPrevious(RowChange previous) {
        return position != null
                && previous.position != null
                && position.hasLowerGlobalPosition(previous.position)
                && hasEarlierPosition(previous);
    }

    /** Returns whether the positions indicate that this event precedes {@code other}, which they need not prove. */
    boolean hasEarlierPosition(RowChange other) {
        return position != null
                && other.position != null
                && position.isCertainlyBefore(other.position)
                && !isPositionDoubtful(other, -1);
    }

    /**
     * A database that was replaced starts at lower positions, and a transaction can commit after a snapshot that has a higher position
     * than its changes. Without the sequence of both, positions do not order transactions that commit in the same millisecond.
     */
    private boolean isPositionDoubtful(RowChange other, int positionOrder) {
        return kind == Kind.SNAPSHOT_READ
                || other.kind == Kind.SNAPSHOT_READ
                || compareTimes(commitMillis, other.commitMillis) == -positionOrder
                || (commitMillis >= 0 && commitMillis == other.commitMillis && hasSequence() != other.hasSequence());
    }

    private boolean hasSequence() {
        return position != null && position.hasSequence();
    }

    private static int compareTimes(long left, long right) {
        return left < 0 || right < 0 ? 0 : Long.compare(left, right);
    }

    private static long getLong(JsonNode value) {
        return value.isIntegralNumber() ? value.longValue() : -1;
    }
}
