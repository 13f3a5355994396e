package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.databind.JsonNode;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.TypeKind;
import java.util.Set;

/** Rejects a NULL that may stand for a value, and a value that may stand for a NULL, if the event shows the setting that allows it. */
final class AmbiguousNulls {
    /** The types of {@code decimal.handling.mode=precise}. */
    private static final Set<String> DECIMAL_TYPES =
            Set.of("org.apache.kafka.connect.data.Decimal", "io.debezium.data.VariableScaleDecimal");

    /** An array of these has one of the {@link ToastPlaceholders} if it is omitted. Among those of strings, only {@code text[]} has one. */
    private static final Set<String> PLACEHOLDER_ELEMENT_TYPES =
            Set.of("bytes", "int32", "int64", "io.debezium.time.Date", "io.debezium.data.Uuid");

    private AmbiguousNulls() {}

    static void checkNull(Column column, JsonNode schema, JsonNode event) {
        if (!event.path("source").path("connector").asText().equals("postgresql")) {
            return;
        }
        String type = getTypeName(schema);
        if (DECIMAL_TYPES.contains(type)) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                    "column \"%s\": the NULL may stand for NaN or infinity; set decimal.handling.mode=string",
                    column.name());
        }
        if (type.equals("io.debezium.data.Bits") && column.type().kind() != TypeKind.BYTEA) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                    "column \"%s\": the NULL may stand for a bit(n)[], which Debezium cannot send; a bit string needs a bytea column and REPLICA IDENTITY FULL",
                    column.name());
        }
        boolean lacksPlaceholder = type.equals("io.debezium.data.Bits")
                || (type.equals("array") && !PLACEHOLDER_ELEMENT_TYPES.contains(getTypeName(schema.path("items"))));
        if (lacksPlaceholder && event.path("op").asText().equals("u") && !event.hasNonNull("before")) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                    "column \"%s\": the NULL may stand for an unchanged value; set REPLICA IDENTITY FULL on the source table",
                    column.name());
        }
    }

    /** Debezium leaves {@code source.snapshot} NULL outside a snapshot, so its default appears only if the converter replaces NULLs. */
    static boolean replacesNulls(JsonNode event) {
        return "false".equals(event.path("source").path("snapshot").textValue());
    }

    static void checkDefault(Column column, JsonNode schema, JsonNode value) {
        if (schema.path("optional").asBoolean() && value.equals(schema.get("default"))) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                    "column \"%s\": its default %.100s may stand for NULL; set value.converter.replace.null.with.default=false, and take a new snapshot",
                    column.name(), value);
        }
    }

    private static String getTypeName(JsonNode schema) {
        return schema.path(schema.has("name") ? "name" : "type").asText();
    }
}
