package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the output of Kafka Connect's JsonConverter: a bare value, or an object of {@code schema} and {@code payload}. */
final class ConnectJsonReader {
    private static final ObjectReader JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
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
            return new Message(prefixSchema, readTree(bytes, prefix.length, payloadLength));
        }
        JsonNode root = readTree(bytes, 0, bytes.length);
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

    private static JsonNode readTree(byte[] bytes, int offset, int length) throws IOException {
        try (JsonParser parser =
                new ExactNumberParser(new BoundedTreeParser(JSON.createParser(bytes, offset, length)))) {
            JsonNode root = JSON.readTree(parser);
            return root == null ? MissingNode.getInstance() : root;
        }
    }

    /** Estimates the heap of a tree, which takes many times the bytes of a short value, and throws at {@link #MAX_TREE_BYTES}. */
    private static final class BoundedTreeParser extends JsonParserDelegate {
        /** Admits both images of a row with an array of 8 MiB. It does not depend on the heap, so that every gateway rejects the same records. */
        private static final long MAX_TREE_BYTES = 256 << 20;

        private long treeBytes;

        BoundedTreeParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public @Nullable JsonToken nextToken() throws IOException {
            JsonToken token = super.nextToken();
            if (token != null && !token.isStructEnd()) {
                treeBytes += estimateNodeBytes(token);
            }
            if (treeBytes > MAX_TREE_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the message has too many values: they exceed %d bytes once parsed", MAX_TREE_BYTES);
            }
            return token;
        }

        private int estimateNodeBytes(JsonToken token) throws IOException {
            if (!token.isScalarValue() || getTextLength() > DataType.MAX_LONG_PRECISION) {
                return 128;
            }
            return token == JsonToken.VALUE_NUMBER_INT && getTextLength() <= 2 ? 32 : 64;
        }
    }

    /** Reads fractions as decimals, except the negative zero, which only a double has. */
    private static final class ExactNumberParser extends JsonParserDelegate {
        ExactNumberParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public NumberTypeFP getNumberTypeFP() throws IOException {
            String text = getText();
            try {
                return getDecimalValue().signum() == 0 && text.startsWith("-")
                        ? NumberTypeFP.DOUBLE64
                        : NumberTypeFP.BIG_DECIMAL;
            } catch (NumberFormatException e) {
                throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("the number %.100s is out of range", text);
            }
        }

        @Override
        public double getDoubleValue() throws IOException {
            return Double.parseDouble(getText());
        }
    }
}
