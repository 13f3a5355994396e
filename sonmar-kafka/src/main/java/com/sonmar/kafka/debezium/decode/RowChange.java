package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * What orders a record of a Debezium topic among the changes of its key. Its size does not depend on the record's.
 *
 * @param keyHash null if the record is malformed or changes no row
 * @param timestamp the producer's or the broker's; it never decides an order
 * @param commitMillis the database's time of a streamed change; otherwise -1
 * @param connectorHash the hash of the connector's logical name; 0 if the event has none
 * @param runHash the hash of the ID that Debezium assigns to each start of a connector; 0 if the record has none
 * @param fieldsHash the hash of the names of the new row's fields; 0 if the event has no such row
 * @param transactionId PostgreSQL's; -1 if the event has none
 * @param isKeyUpdate whether it is the delete or the create event of an update of the primary key
 */
public record RowChange(
        int partition,
        long offset,
        @Nullable HashCode keyHash,
        Kind kind,
        long timestamp,
        @Nullable SourcePosition position,
        long commitMillis,
        SnapshotMarker marker,
        int connectorHash,
        int runHash,
        long fieldsHash,
        long transactionId,
        boolean isKeyUpdate) {
    private static final Set<String> ROW_OPERATIONS = Set.of("c", "r", "u", "d");
    private static final int SLICE_COUNT = 4;
    private static final int MIN_SLICE_RECORD_COUNT = 256;

    public enum Kind {
        SNAPSHOT_READ,
        CREATE,
        UPDATE,
        DELETE,
        TOMBSTONE
    }

    /** The position of a read in a snapshot that may be an initial one. */
    public enum SnapshotMarker {
        /** Any other record, such as a read of an incremental snapshot. */
        NONE,
        /** The first read of all tables, which is also the last of its table if that has one row. */
        FIRST,
        FIRST_OF_TABLE,
        MIDDLE,
        LAST
    }

    /** Returns a change for each of {@code records}. */
    public static List<RowChange> describeRecords(List<ConsumerRecord<byte[], byte[]>> records, TableDefinition table) {
        return splitRecords(records).parallelStream()
                .flatMap(slice -> slice.stream().map(new DebeziumEvents(table)::describeChange))
                .toList();
    }

    /** A Debezium source has one task, so it parses a batch in parallel slices. */
    public static List<List<ConsumerRecord<byte[], byte[]>>> splitRecords(
            List<ConsumerRecord<byte[], byte[]>> records) {
        return Lists.partition(records, Math.max(MIN_SLICE_RECORD_COUNT, Math.ceilDiv(records.size(), SLICE_COUNT)));
    }

    static RowChange create(ConsumerRecord<byte[], byte[]> record, Optional<List<JsonNode>> key, JsonNode event) {
        String operation = event.path("op").asText();
        Kind kind = switch (operation) {
            case "r" -> Kind.SNAPSHOT_READ;
            case "c" -> Kind.CREATE;
            case "d" -> Kind.DELETE;
            default -> record.value() == null ? Kind.TOMBSTONE : Kind.UPDATE;
        };
        JsonNode source = event.path("source");
        SourcePosition position = SourcePosition.parsePosition(source);
        // An initial snapshot of PostgreSQL follows no streamed commit.
        boolean mayBeInitial = kind == Kind.SNAPSHOT_READ && position != null && !position.hasSequence();
        return new RowChange(
                record.partition(),
                record.offset(),
                key.filter(_ -> record.value() == null || ROW_OPERATIONS.contains(operation))
                        .map(values -> Hashing.murmur3_128().hashUnencodedChars(values.toString()))
                        .orElse(null),
                kind,
                record.timestamp(),
                position,
                kind == Kind.SNAPSHOT_READ ? -1 : source.path("ts_ms").asLong(-1),
                mayBeInitial ? parseMarker(source.path("snapshot").asText()) : SnapshotMarker.NONE,
                source.path("name").asText().hashCode(),
                record.headers().lastHeader("__debezium.context.runId") instanceof Header runId
                        ? Arrays.hashCode(runId.value())
                        : 0,
                hashFieldNames(event.path("after")),
                source.path("txId").asLong(-1),
                record.headers().lastHeader("__debezium.oldkey") != null
                        || record.headers().lastHeader("__debezium.newkey") != null);
    }

    public boolean removesRow() {
        return kind == Kind.DELETE || kind == Kind.TOMBSTONE;
    }

    public boolean isRead() {
        return kind == Kind.SNAPSHOT_READ;
    }

    /** Returns {@code PARTITION:OFFSET}. */
    public String formatOffset() {
        return partition + ":" + offset;
    }

    private static long hashFieldNames(JsonNode row) {
        long hash = 0;
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            hash = 1_000_003 * hash + field.getKey().hashCode();
        }
        return hash;
    }

    private static SnapshotMarker parseMarker(String marker) {
        return switch (marker) {
            case "first" -> SnapshotMarker.FIRST;
            case "first_in_data_collection" -> SnapshotMarker.FIRST_OF_TABLE;
            case "true" -> SnapshotMarker.MIDDLE;
            case "last", "last_in_data_collection" -> SnapshotMarker.LAST;
            default -> SnapshotMarker.NONE;
        };
    }
}
