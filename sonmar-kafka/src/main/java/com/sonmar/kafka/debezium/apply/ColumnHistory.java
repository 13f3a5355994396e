package com.sonmar.kafka.debezium.apply;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a source's latest events, and the columns that received them. Debezium sends every field of a row. So an event that lacks one
 * would replace a value with NULL, and a column that receives a field only from some time on lacks its earlier values.
 *
 * @param columnIdsByField {@link #IGNORED_ID} for a field that no column received
 * @param position that of the first event with these fields; null if it is unknown
 */
public record ColumnHistory(
        Map<String, Integer> columnIdsByField, @Nullable SourcePosition position) {
    public static final ColumnHistory EMPTY = new ColumnHistory(Map.of(), null);
    private static final int IGNORED_ID = 0;

    /** No table has more columns or longer names, so these bound the stored fields. */
    private static final int MAX_FIELD_COUNT = 1600;

    private static final int MAX_NAME_LENGTH = 63;

    /** The history after a batch, and the reason for each record of it that must not be applied. */
    public record Step(ColumnHistory history, Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals) {}

    /** Throws if {@code table} has another column for a field than the one that has received it. */
    public void checkTable(TableDefinition table) {
        DebeziumEvents events = new DebeziumEvents(table);
        columnIdsByField.forEach((field, id) -> {
            if (events.findColumn(field) instanceof Column column && column.id() != id) {
                throw SourceStoppedException.requireReload(
                        "column \"%s\" has not received the field \"%s\" of earlier events", column.name(), field);
            }
        });
    }

    /** Takes one of {@code changes} for each of {@code records}. */
    public Step addEvents(
            List<ConsumerRecord<byte[], byte[]>> records,
            List<RowChange> changes,
            TableDefinition table,
            boolean ignoresUnknownFields) {
        checkTable(table);
        DebeziumEvents events = new DebeziumEvents(table);
        Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals = new HashMap<>();
        ColumnHistory history = this;
        long acceptedHash = 0;
        for (int index = 0; index < records.size(); index++) {
            RowChange change = changes.get(index);
            if (change.fieldsHash() == 0 || change.fieldsHash() == acceptedHash || !history.admitsChange(change)) {
                continue;
            }
            List<String> fields = events.readFieldNames(records.get(index).value());
            if (!ignoresUnknownFields && fields.stream().anyMatch(field -> events.findColumn(field) == null)) {
                // The decoder rejects the event.
                continue;
            }
            Map<String, Integer> ids = matchColumnIds(fields, events);
            List<String> omittedColumns = history.listOmittedColumns(ids, table);
            if (omittedColumns.isEmpty()) {
                acceptedHash = change.fieldsHash();
                history = ids.equals(history.columnIdsByField) ? history : new ColumnHistory(ids, change.position());
            } else {
                refusals.put(
                        records.get(index),
                        SqlState.UNDEFINED_COLUMN.toException(
                                "the event has no field for the columns %s, which earlier events had, as for a dropped, renamed or generated column;"
                                        + " drop or rename them in table \"%s\"",
                                omittedColumns, table.name()));
            }
        }
        return new Step(history, refusals);
    }

    /** Returns false for an event that may be from before the fields changed: Debezium repeats events, and partitions reorder them. */
    private boolean admitsChange(RowChange change) {
        return change.position() instanceof SourcePosition other
                && (position == null || !(other.isCertainlyBefore(position) || other.hasLowerGlobalPosition(position)));
    }

    private List<String> listOmittedColumns(Map<String, Integer> ids, TableDefinition table) {
        Set<Integer> omittedIds = new HashSet<>(columnIdsByField.values());
        ids.values().forEach(omittedIds::remove);
        return table.columns().stream()
                .filter(column -> omittedIds.contains(column.id()))
                .map(Column::name)
                .toList();
    }

    private static Map<String, Integer> matchColumnIds(List<String> fields, DebeziumEvents events) {
        Map<String, Integer> ids = new HashMap<>();
        for (String field : fields) {
            if (events.findColumn(field) instanceof Column column) {
                ids.put(field, column.id());
            } else if (ids.size() < MAX_FIELD_COUNT && field.length() <= MAX_NAME_LENGTH) {
                ids.put(field, IGNORED_ID);
            }
        }
        return ids;
    }
}
