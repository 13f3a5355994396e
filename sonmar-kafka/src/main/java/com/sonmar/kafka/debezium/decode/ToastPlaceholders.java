package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/** What Debezium puts in an update for a large value that PostgreSQL did not log, because it is unchanged. */
final class ToastPlaceholders {
    private static final String TEXT = "__debezium_unavailable_value";
    private static final List<JsonNode> FORMS = createForms();

    private ToastPlaceholders() {}

    static boolean isPlaceholder(JsonNode value) {
        return FORMS.contains(value);
    }

    private static List<JsonNode> createForms() {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        byte[] bytes = TEXT.getBytes(StandardCharsets.UTF_8);
        String base64 = Base64.getEncoder().encodeToString(bytes);
        ArrayNode integers = nodes.arrayNode();
        TEXT.chars().forEach(integers::add);
        JsonNode hstore = nodes.objectNode().put(TEXT, TEXT);
        return List.of(
                nodes.textNode(TEXT),
                nodes.textNode(base64),
                nodes.arrayNode().add(TEXT),
                nodes.arrayNode().add(base64),
                nodes.arrayNode().add(UUID.nameUUIDFromBytes(bytes).toString()),
                integers,
                hstore,
                nodes.textNode(hstore.toString()));
    }
}
