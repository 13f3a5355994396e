package com.sonmar.kafka.debezium.apply;

import com.google.common.collect.Sets;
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

    /** The columns that an event must fill according to the source table's definition. */
    public interface RequiredColumns {
        Set<Integer> findRequiredColumnIds(List<String> fields, TableDefinition table, boolean isFirstEvent);
    }

    /**
     * Throws if {@code table} has a column for a field that has received neither it nor, before a rename, another one. If the field's former
     * column was renamed, the field may be a new one: {@link #addEvents} then requires a field for the former column.
     */
    public void checkTable(TableDefinition table) {
        DebeziumEvents events = new DebeziumEvents(table);
        columnIdsByField.forEach((field, id) -> {
            if (events.findColumn(field) instanceof Column column
                    && column.id() != id
                    && !columnIdsByField.containsValue(column.id())
                    && table.columns().stream().noneMatch(former -> former.id() == id)) {
                throw SourceStoppedException.requireReload(
                        "column \"%s\" has not received the field \"%s\" of earlier events", column.name(), field);
            }
        });
    }

    /** Takes one of {@code changes} for each of {@code records}. {@code sourceTable} is null for an unchecked source. */
    public Step addEvents(
            List<ConsumerRecord<byte[], byte[]>> records,
            List<RowChange> changes,
            TableDefinition table,
            @Nullable RequiredColumns sourceTable,
            boolean ignoresUnknownFields) {
        checkTable(table);
        DebeziumEvents events = new DebeziumEvents(table);
        Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals = new HashMap<>();
        ColumnHistory history = this;
        long acceptedHash = 0;
        long earlierHash = 0;
        for (int index = 0; index < records.size(); index++) {
            RowChange change = changes.get(index);
            boolean isCurrent = history.admitsChange(change);
            // A snapshot's reads in another partition may be earlier, but they are no repetition.
            if (change.fieldsHash() == 0
                    || change.fieldsHash() == (isCurrent ? acceptedHash : earlierHash)
                    || !(isCurrent || (sourceTable != null && change.isRead()))) {
                continue;
            }
            List<String> fields = events.readFieldNames(records.get(index).value());
            if (!ignoresUnknownFields && fields.stream().anyMatch(field -> events.findColumn(field) == null)) {
                // The decoder rejects the event.
                continue;
            }
            Map<String, Integer> ids = matchColumnIds(fields, events);
            Set<Integer> omittedIds = new HashSet<>(isCurrent ? history.columnIdsByField.values() : Set.of());
            if (sourceTable != null) {
                omittedIds.addAll(sourceTable.findRequiredColumnIds(fields, table, history.columnIdsByField.isEmpty()));
            }
            ids.values().forEach(omittedIds::remove);
            omittedIds.addAll(history.findRedirectedIds(ids));
            List<String> omittedColumns = table.columns().stream()
                    .filter(column -> omittedIds.contains(column.id()))
                    .map(Column::name)
                    .toList();
            if (!omittedColumns.isEmpty()) {
                refusals.put(
                        records.get(index),
                        SqlState.UNDEFINED_COLUMN.toException(
                                "the event has no field for the columns %s, as for a dropped, renamed or generated column, or one that was added with a default;"
                                        + " drop or rename them in table \"%s\", or reload it from a new snapshot%s",
                                omittedColumns,
                                table.name(),
                                sourceTable != null && history.columnIdsByField.isEmpty()
                                        ? "; if they were added after the event and without a default, set checked = false until it is applied"
                                        : ""));
            } else if (isCurrent) {
                acceptedHash = change.fieldsHash();
                history = ids.equals(history.columnIdsByField) ? history : new ColumnHistory(ids, change.position());
            } else {
                earlierHash = change.fieldsHash();
            }
        }
        return new Step(history, refusals);
    }

    /** Returns false for an event that may be from before the fields changed: Debezium repeats events, and partitions reorder them. */
    private boolean admitsChange(RowChange change) {
        return change.position() instanceof SourcePosition other
                && (position == null || !(other.isCertainlyBefore(position) || other.hasLowerGlobalPosition(position)));
    }

    /** Returns the columns that would receive another field of the earlier events, although the event with {@code ids} still has their own. */
    private Set<Integer> findRedirectedIds(Map<String, Integer> ids) {
        Set<Integer> idsWithOwnField = new HashSet<>();
        Set<Integer> idsWithOtherField = new HashSet<>();
        ids.forEach((field, id) -> {
            if (columnIdsByField.get(field) instanceof Integer formerId && !formerId.equals(id)) {
                idsWithOwnField.add(formerId);
                idsWithOtherField.add(id);
            }
        });
        return Sets.intersection(idsWithOwnField, idsWithOtherField);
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
