package com.sonmar.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns Debezium change events into the JSON rows of a keyed table. */
final class DebeziumEvents {
    private final TableDefinition table;
    private final Map<String, Column> columnsByName = new HashMap<>();
    private final Set<Column> keyColumns;
    private final ConnectJsonReader keyReader = new ConnectJsonReader();
    private final ConnectJsonReader valueReader = new ConnectJsonReader();
    private final Map<JsonNode, Map<String, JsonNode>> fieldSchemasByEventSchema = new IdentityHashMap<>();

    DebeziumEvents(TableDefinition table) {
        this.table = table;
        table.columns().forEach(column -> columnsByName.put(column.name().toLowerCase(Locale.ROOT), column));
        table.columns().forEach(column -> columnsByName.put(column.name(), column));
        keyColumns = table.primaryKey().stream().map(table.columns()::get).collect(Collectors.toSet());
    }

    /** Returns null for the tombstone that follows a delete. */
    @Nullable
    JsonParser openRow(byte @Nullable [] key, byte @Nullable [] value) throws IOException {
        if (value == null) {
            return null;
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
        Map<String, JsonNode> fieldSchemas =
                fieldSchemasByEventSchema.computeIfAbsent(event.schema(), DebeziumEvents::indexFieldSchemas);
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
        JsonNode fields = keyReader.readMessage(key).payload();
        if (fields.size() != keyColumns.size()
                || !fields.propertyStream().allMatch(field -> keyColumns.contains(findColumn(field.getKey())))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the fields of the record's key %.100s are not the primary key of table \"%s\"",
                    fields, table.name());
        }
    }

    private @Nullable Column findColumn(String name) {
        Column column = columnsByName.get(name);
        return column != null ? column : columnsByName.get(name.strip().toLowerCase(Locale.ROOT));
    }

    private static Map<String, JsonNode> indexFieldSchemas(JsonNode eventSchema) {
        Map<String, JsonNode> schemas = new HashMap<>();
        for (JsonNode part : eventSchema.path("fields")) {
            if (part.path("field").asText().equals("after")) {
                part.path("fields")
                        .forEach(field -> schemas.put(field.path("field").asText(), field));
            }
        }
        return schemas;
    }
}
