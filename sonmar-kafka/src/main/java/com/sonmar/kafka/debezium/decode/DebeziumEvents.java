package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns Debezium change events into the JSON rows of a keyed table. */
public final class DebeziumEvents {
    private final TableDefinition table;
    private final Map<String, Column> columnsByName = new HashMap<>();
    private final Set<Column> keyColumns;
    private final ConnectJsonReader keyReader = new ConnectJsonReader();
    private final ConnectJsonReader valueReader = new ConnectJsonReader();
    private final Map<JsonNode, Map<String, JsonNode>> fieldSchemasByImageSchema = new IdentityHashMap<>();

    public DebeziumEvents(TableDefinition table) {
        this.table = table;
        table.columns().forEach(column -> columnsByName.put(column.name().toLowerCase(Locale.ROOT), column));
        table.columns().forEach(column -> columnsByName.put(column.name(), column));
        keyColumns = table.primaryKey().stream().map(table.columns()::get).collect(Collectors.toSet());
    }

    /** Returns null for a tombstone without a key, whose delete event no compaction can remove. */
    @Nullable
    public JsonParser openRow(byte @Nullable [] key, byte @Nullable [] value) throws IOException {
        if (value == null) {
            return key == null ? null : openTombstone(key);
        }
        ConnectJsonReader.Message event = valueReader.readMessage(value);
        String operation = event.payload().path("op").asText();
        String imageName = switch (operation) {
            case "c", "r", "u" -> "after";
            case "d" -> "before";
            case "t" ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "the source table was truncated, which is not applied");
            default ->
                throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                        "\"op\" is \"%.20s\"; expected c, r, u or d", operation);
        };
        JsonNode image = event.payload().path(imageName);
        if (!image.isObject()) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException("the event has no \"%s\" object", imageName);
        }
        boolean isDelete = operation.equals("d");
        if (isDelete || operation.equals("u")) {
            checkKey(key, event.payload());
        }
        JsonNode schema = findImageSchema(event.schema());
        JsonParser row = convertImage(image, schema, isDelete);
        if (!isDelete) {
            checkNulls(event.payload(), schema);
        }
        return row;
    }

    /** Returns a delete of the record's key, whose other fields need not fit the table; null if the record has neither a key nor a value. */
    public @Nullable JsonParser openKey(byte @Nullable [] key, byte @Nullable [] value) throws IOException {
        if (key != null || value == null) {
            return openRow(key, null);
        }
        ConnectJsonReader.Message event = valueReader.readMessage(value);
        return convertImage(event.payload().path("after"), findImageSchema(event.schema()), true);
    }

    /** Returns the values of the primary key as the record encodes them, or nothing if the record is malformed. */
    public Optional<List<JsonNode>> findPrimaryKey(byte @Nullable [] key, byte @Nullable [] value) {
        JsonNode fields = readPayload(keyReader, key);
        if (key == null) {
            JsonNode event = readPayload(valueReader, value);
            fields = event.path(event.hasNonNull("after") ? "after" : "before");
        }
        Map<Integer, JsonNode> valuesByColumnId = new TreeMap<>();
        fields.forEachEntry((name, fieldValue) -> {
            Column column = findColumn(name);
            if (column != null && keyColumns.contains(column)) {
                valuesByColumnId.put(column.id(), fieldValue);
            }
        });
        return valuesByColumnId.size() == keyColumns.size()
                ? Optional.of(List.copyOf(valuesByColumnId.values()))
                : Optional.empty();
    }

    /** Returns what orders {@code record} among the changes of its key. */
    public RowChange describeChange(ConsumerRecord<byte[], byte[]> record) {
        return RowChange.create(
                record, findPrimaryKey(record.key(), record.value()), readPayload(valueReader, record.value()));
    }

    /** Returns the names of the fields of the event's new row. */
    public List<String> readFieldNames(byte @Nullable [] value) {
        return ImmutableList.copyOf(
                readPayload(valueReader, value).path("after").fieldNames());
    }

    /** Returns whether the old row of a delete event provably differs from the new row of a create event. */
    public boolean deletesOtherRow(byte[] createValue, byte[] deleteValue, boolean isKeyUpdate) {
        try {
            ConnectJsonReader.Message create = valueReader.readMessage(createValue);
            ConnectJsonReader.Message delete = valueReader.readMessage(deleteValue);
            return create.schema().equals(delete.schema())
                    && findImageSchema(delete.schema())
                            .path("fields")
                            .valueStream()
                            .anyMatch(fieldSchema -> {
                                String name = fieldSchema.path("field").asText();
                                return OldValues.differsFromNewValue(
                                        delete.payload().path("before").path(name),
                                        create.payload().path("after").path(name),
                                        fieldSchema,
                                        isKeyUpdate);
                            });
        } catch (IOException | SonmarException e) {
            return false;
        }
    }

    public JsonNode readKeySchema(byte[] key) {
        try {
            return keyReader.readMessage(key).schema();
        } catch (IOException | SonmarException e) {
            return MissingNode.getInstance();
        }
    }

    /** Returns the column that stores the field {@code name}. */
    public @Nullable Column findColumn(String name) {
        Column column = columnsByName.get(name);
        return column != null ? column : columnsByName.get(name.strip().toLowerCase(Locale.ROOT));
    }

    public boolean isPrimaryKey(List<String> fieldNames) {
        return fieldNames.size() == keyColumns.size()
                && fieldNames.stream().allMatch(name -> keyColumns.contains(findColumn(name)));
    }

    /** Returns a missing node for an invalid message, which {@link #openRow} reports. */
    private static JsonNode readPayload(ConnectJsonReader reader, byte @Nullable [] message) {
        try {
            return message == null
                    ? MissingNode.getInstance()
                    : reader.readMessage(message).payload();
        } catch (IOException | SonmarException e) {
            return MissingNode.getInstance();
        }
    }

    private JsonParser openTombstone(byte[] key) throws IOException {
        ConnectJsonReader.Message message = keyReader.readMessage(key);
        checkKeyFields(message.payload());
        return convertImage(message.payload(), message.schema(), true);
    }

    private JsonParser convertImage(JsonNode image, JsonNode schema, boolean isDelete) {
        Map<String, JsonNode> fieldSchemas =
                fieldSchemasByImageSchema.computeIfAbsent(schema, DebeziumEvents::indexFieldSchemas);
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (Map.Entry<String, JsonNode> field : image.properties()) {
            Column column = findColumn(field.getKey());
            if (!isDelete || keyColumns.contains(column)) {
                row.set(
                        field.getKey(),
                        column == null
                                ? field.getValue()
                                : DebeziumValues.convertValue(
                                        column, field.getValue(), fieldSchemas.get(field.getKey())));
            }
        }
        return (isDelete ? row.put("_op", "delete") : row).traverse();
    }

    private void checkNulls(JsonNode event, JsonNode imageSchema) {
        boolean replacesNulls = AmbiguousNulls.replacesNulls(event);
        for (JsonNode fieldSchema : imageSchema.path("fields")) {
            String name = fieldSchema.path("field").asText();
            JsonNode value = event.path("after").path(name);
            Column column = value.isNull() || replacesNulls ? findColumn(name) : null;
            if (column != null && value.isNull()) {
                AmbiguousNulls.checkNull(column, fieldSchema, event);
            } else if (column != null) {
                AmbiguousNulls.checkDefault(column, fieldSchema, value);
            }
        }
    }

    /** With a primary key other than the source's, an update could leave the old row, and a delete could name a placeholder value. */
    private void checkKey(byte @Nullable [] key, JsonNode event) throws IOException {
        if (key == null) {
            for (Map.Entry<String, JsonNode> field : event.path("after").properties()) {
                JsonNode oldValue = event.path("before").get(field.getKey());
                if (oldValue != null
                        && keyColumns.contains(findColumn(field.getKey()))
                        && !oldValue.equals(field.getValue())) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "the update changes the primary key column \"%s\"", field.getKey());
                }
            }
            return;
        }
        checkKeyFields(keyReader.readMessage(key).payload());
    }

    private void checkKeyFields(JsonNode fields) {
        if (!isPrimaryKey(ImmutableList.copyOf(fields.fieldNames()))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the fields of the record's key %.100s are not the primary key of table \"%s\"",
                    fields, table.name());
        }
    }

    private static JsonNode findImageSchema(JsonNode eventSchema) {
        for (JsonNode part : eventSchema.path("fields")) {
            if (part.path("field").asText().equals("after")) {
                return part;
            }
        }
        return MissingNode.getInstance();
    }

    private static Map<String, JsonNode> indexFieldSchemas(JsonNode imageSchema) {
        Map<String, JsonNode> schemas = new HashMap<>();
        imageSchema
                .path("fields")
                .forEach(field -> schemas.put(field.path("field").asText(), field));
        return schemas;
    }
}
