package com.sonmar.kafka;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the output of Kafka Connect's JsonConverter: a bare value, or an object of {@code schema} and {@code payload}. */
final class ConnectJsonReader {
    static final ObjectReader JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .readerFor(JsonNode.class);

    /** The bytes before the payload of the last message with a schema. They are most of a message, and are parsed once. */
    private byte[] prefix = {};

    private JsonNode prefixSchema = MissingNode.getInstance();

    /** {@code schema} is a missing node if the message has none. */
    record Message(JsonNode schema, JsonNode payload) {}

    Message readMessage(byte[] bytes) throws IOException {
        int payloadLength = bytes.length - prefix.length - 1;
        if (prefix.length > 0
                && payloadLength > 0
                && bytes[bytes.length - 1] == '}'
                && Arrays.equals(prefix, 0, prefix.length, bytes, 0, prefix.length)) {
            return new Message(prefixSchema, JSON.readTree(bytes, prefix.length, payloadLength));
        }
        JsonNode root = JSON.readTree(bytes);
        if (!root.has("schema") || !root.has("payload")) {
            return new Message(MissingNode.getInstance(), root);
        }
        if (root.size() > 2) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "the message has fields besides \"schema\" and \"payload\"");
        }
        prefixSchema = root.get("schema");
        prefix = ("{\"schema\":" + prefixSchema + ",\"payload\":").getBytes(StandardCharsets.UTF_8);
        return new Message(prefixSchema, root.get("payload"));
    }
}
