package com.sonmar.functions.format;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.numeric.Numerics;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between JSON text and a normalized tree of {@code Map} (keys in jsonb order), {@code List}, {@code String},
 * {@code BigDecimal}, {@code Boolean} and {@link #NULL}.
 */
public final class Jsonb {
    /** JSON's null. */
    public static final Object NULL = new Object();

    /** Shorter keys first, and then by UTF-8 bytes. */
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(
            ByteString::ofUtf8,
            Comparator.<ByteString>comparingInt(key -> key.bytes().length).thenComparing(Comparator.naturalOrder()));

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    /** Numbers are stored without an exponent, so the 8 characters of 1e131071 become 131,072 digits. */
    private static final long MAX_EXPANDED_DIGIT_COUNT = 16 << 20;

    /** The estimated heap of one value, and of one member's key and entry, besides their characters. */
    private static final int VALUE_BYTES = 56;

    private static final int MEMBER_BYTES = 88;

    /** No tree has more values. */
    public static final long MAX_VALUE_COUNT = HeapLimit.PARSED_JSONB.getBytes() / VALUE_BYTES;

    /** What one call of {@link #parse} has allocated. */
    private static final class TreeSize {
        private final JsonbMemory memory;
        private long expandedDigitCount;

        TreeSize(JsonbMemory memory) {
            this.memory = memory;
        }

        void addBytes(int addedBytes) {
            memory.addTreeBytes(addedBytes);
        }

        void addExpandedDigits(int addedCount) {
            expandedDigitCount += addedCount;
            if (expandedDigitCount > MAX_EXPANDED_DIGIT_COUNT) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "jsonb value exceeds a limit: its exponents add more than %d digits", MAX_EXPANDED_DIGIT_COUNT);
            }
            memory.addText(addedCount);
        }
    }

    private Jsonb() {}

    /** Returns {@code text} as {@code jsonb} stores it. */
    public static String normalizeText(String text) {
        return mapTree(text, Jsonb::format);
    }

    /** Throws the error of {@link #parse}, if there is one. */
    public static void checkText(String text) {
        mapTree(text, Jsonb::getTypeName);
    }

    /** Returns {@code function} of the tree of {@code text}. The result must not keep an array or object of that tree. */
    public static <T> T mapTree(String text, Function<Object, T> function) {
        try (JsonbMemory memory = new JsonbMemory()) {
            return function.apply(parse(text, memory));
        }
    }

    /** Like {@link #mapTree(String, Function)}, but reserves memory before it decodes {@code text}. */
    public static <T> T mapTree(ByteString text, Function<Object, T> function) {
        try (JsonbMemory memory = new JsonbMemory()) {
            memory.expectText(text.bytes().length);
            return function.apply(parse(text.toString(), memory));
        }
    }

    /** Returns a tree that may be used until {@code memory} is closed. */
    public static Object parse(String text, JsonbMemory memory) {
        memory.addText(text.length());
        try (JsonParser parser = FACTORY.createParser(text)) {
            Object tree = readValue(parser, parser.nextToken(), new TreeSize(memory));
            if (parser.nextToken() != null) {
                throw new IOException("more than one JSON value");
            }
            return tree;
        } catch (StreamConstraintsException e) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "jsonb value exceeds a limit: %s", e.getOriginalMessage());
        } catch (IOException e) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException("invalid input syntax for type json: \"%s\"", text);
        }
    }

    /** Returns an empty, mutable JSON object. */
    public static Map<String, Object> createObject() {
        return new TreeMap<>(KEY_ORDER);
    }

    public static String format(Object tree) {
        StringBuilder text = new StringBuilder();
        appendValue(text, tree);
        return text.toString();
    }

    /** Returns the result of {@code jsonb_typeof}. */
    public static String getTypeName(Object tree) {
        return switch (tree) {
            case Map<?, ?> _ -> "object";
            case List<?> _ -> "array";
            case String _ -> "string";
            case BigDecimal _ -> "number";
            case Boolean _ -> "boolean";
            default -> "null";
        };
    }

    /** Returns whether two trees are equal, comparing numbers by value. */
    public static boolean areEqual(Object left, @Nullable Object right) {
        return switch (left) {
            case Map<?, ?> map ->
                right instanceof Map<?, ?> other
                        && map.size() == other.size()
                        && map.entrySet().stream()
                                .allMatch(
                                        entry -> areEqual(requireNonNull(entry.getValue()), other.get(entry.getKey())));
            case List<?> list ->
                right instanceof List<?> other
                        && list.size() == other.size()
                        && IntStream.range(0, list.size())
                                .allMatch(i -> areEqual(requireNonNull(list.get(i)), other.get(i)));
            case BigDecimal number -> right instanceof BigDecimal other && number.compareTo(other) == 0;
            default -> left.equals(right);
        };
    }

    private static Object readValue(JsonParser parser, @Nullable JsonToken token, TreeSize size) throws IOException {
        size.addBytes(VALUE_BYTES);
        return switch (token) {
            case START_OBJECT -> {
                Map<String, Object> members = createObject();
                while (parser.nextToken() == JsonToken.FIELD_NAME) {
                    size.addBytes(MEMBER_BYTES);
                    members.put(checkString(parser.currentName()), readValue(parser, parser.nextToken(), size));
                }
                yield members;
            }
            case START_ARRAY -> {
                List<Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser, parser.currentToken(), size));
                }
                yield elements;
            }
            case VALUE_STRING -> checkString(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parseNumber(parser.getText(), size);
            case VALUE_TRUE, VALUE_FALSE -> token == JsonToken.VALUE_TRUE;
            case VALUE_NULL -> NULL;
            case null, default -> throw new IOException("unexpected token " + token);
        };
    }

    private static BigDecimal parseNumber(String text, TreeSize size) {
        BigDecimal number = Numerics.parse(text);
        int addedCount = Math.max(number.precision(), number.scale()) - text.length();
        if (addedCount > 0) {
            size.addExpandedDigits(addedCount);
        }
        return number;
    }

    private static String checkString(String text) throws IOException {
        if (text.indexOf(0) >= 0) {
            throw SqlState.UNTRANSLATABLE_CHARACTER.toException(
                    "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
        }
        if (text.codePoints().anyMatch(character -> Character.getType(character) == Character.SURROGATE)) {
            throw new IOException("unpaired surrogate");
        }
        return text;
    }

    private static void appendValue(StringBuilder text, @Nullable Object tree) {
        String separator = "";
        switch (tree) {
            case Map<?, ?> members -> {
                text.append('{');
                for (Map.Entry<?, ?> member : members.entrySet()) {
                    appendValue(text.append(separator), member.getKey());
                    appendValue(text.append(": "), member.getValue());
                    separator = ", ";
                }
                text.append('}');
            }
            case List<?> elements -> {
                text.append('[');
                for (Object element : elements) {
                    appendValue(text.append(separator), element);
                    separator = ", ";
                }
                text.append(']');
            }
            case String string -> appendString(text, string);
            case BigDecimal number -> text.append(number.toPlainString());
            case Boolean flag -> text.append(flag);
            case null, default -> text.append("null");
        }
    }

    private static void appendString(StringBuilder text, String string) {
        text.append('"');
        for (int i = 0; i < string.length(); i++) {
            char character = string.charAt(i);
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
            if (escapeIndex >= 0) {
                text.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
            } else if (character < ' ') {
                text.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                text.append(character);
            }
        }
        text.append('"');
    }
}
