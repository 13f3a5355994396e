package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.databind.JsonNode;

/** Tells the values of an old row from what Debezium sends for those that PostgreSQL has not logged. */
final class OldValues {
    private OldValues() {}

    static boolean differsFromNewValue(JsonNode oldValue, JsonNode newValue, JsonNode schema, boolean isKeyUpdate) {
        return !newValue.equals(oldValue)
                && isLoggedValue(newValue)
                && isLoggedValue(oldValue)
                && !oldValue.equals(schema.get("default"))
                && (schema.path("optional").asBoolean() || (isKeyUpdate && differsFromFallback(oldValue, schema)));
    }

    private static boolean isLoggedValue(JsonNode value) {
        return !value.isNull() && !value.isMissingNode() && !ToastPlaceholders.isPlaceholder(value);
    }

    /** Without REPLICA IDENTITY FULL, an old row has a fallback for each NOT NULL column, such as 0, "", "0.00" or the epoch. */
    private static boolean differsFromFallback(JsonNode value, JsonNode schema) {
        if (value.isNumber()) {
            return value.doubleValue() != 0;
        }
        return schema.path("type").asText().equals("string")
                && !schema.has("name")
                && value.asText()
                        .chars()
                        .anyMatch(character -> character != '0' && Character.isLetterOrDigit(character));
    }
}
