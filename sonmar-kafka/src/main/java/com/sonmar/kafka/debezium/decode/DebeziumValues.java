package com.sonmar.kafka.debezium.decode;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts Debezium's encodings of values to those of JSON Lines. It rejects what only a missing schema could explain. */
final class DebeziumValues {
    /** As {@code decimal.handling.mode=string} spells them. */
    private static final Map<String, String> SPECIAL_NUMBERS =
            Map.of("NAN", "NaN", "POSITIVE_INFINITY", "Infinity", "NEGATIVE_INFINITY", "-Infinity");

    private static final Set<TypeKind> DECIMAL_KINDS = Set.of(TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE);
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+=*");

    /** Debezium sends NULL for a row of a multidimensional array, or the default string of its Java array. */
    private static final Pattern SUBARRAY = Pattern.compile("\\[+L[\\w.]+;@\\p{XDigit}+");

    private DebeziumValues() {}

    static JsonNode convertValue(Column column, JsonNode value, @Nullable JsonNode schema) {
        if (value.isNull()) {
            return value;
        }
        if (ToastPlaceholders.isPlaceholder(value)) {
            throw toError(
                    column,
                    value,
                    "the event omits this unchanged value; set REPLICA IDENTITY FULL on the source table");
        }
        if (value.isTextual()
                && DECIMAL_KINDS.contains(column.type().kind())
                && SPECIAL_NUMBERS.containsKey(value.asText())) {
            return TextNode.valueOf(SPECIAL_NUMBERS.get(value.asText()));
        }
        try {
            JsonNode converted =
                    schema == null ? convertWithoutSchema(column, value) : convertWithSchema(column, value, schema);
            ExactValues.checkValue(column.type(), converted, schema == null ? MissingNode.getInstance() : schema);
            return converted;
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw toError(column, value, String.valueOf(e.getMessage()));
        }
    }

    private static JsonNode convertWithSchema(Column column, JsonNode value, JsonNode schema) {
        String typeName = schema.path("name").asText();
        checkArgument(
                !typeName.equals("io.debezium.data.Bits") || column.type().kind() == TypeKind.BYTEA,
                "a bit string arrives as bytes without its length, so it needs a bytea column");
        return switch (typeName) {
            case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> formatDate(value);
            case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
                formatTimestamp(value, ChronoUnit.MILLIS);
            case "io.debezium.time.MicroTimestamp" -> formatTimestamp(value, ChronoUnit.MICROS);
            case "io.debezium.time.NanoTimestamp" -> formatTimestamp(value, ChronoUnit.NANOS);
            case "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
                formatTimeOfDay(column, value, ChronoUnit.MILLIS);
            case "io.debezium.time.MicroTime" -> formatTimeOfDay(column, value, ChronoUnit.MICROS);
            case "io.debezium.time.NanoTime" -> formatTimeOfDay(column, value, ChronoUnit.NANOS);
            case "org.apache.kafka.connect.data.Decimal" ->
                value.isNumber()
                        ? value
                        : formatDecimal(value, schema.path("parameters").path("scale"));
            case "io.debezium.data.VariableScaleDecimal" -> formatDecimal(value.path("value"), value.path("scale"));
            case "io.debezium.data.Json" -> parseDocument(column, value);
            default -> {
                if (schema.path("type").asText().equals("bytes")) {
                    yield TextNode.valueOf(
                            "\\x" + HexFormat.of().formatHex(Base64.getDecoder().decode(value.asText())));
                }
                checkArgument(
                        column.type().kind() != TypeKind.BYTEA, "a bytea column needs binary.handling.mode=bytes");
                yield value.isArray() ? convertElements(column, value, schema.path("items")) : value;
            }
        };
    }

    private static JsonNode convertElements(Column column, JsonNode array, JsonNode elementSchema) {
        checkArgument(
                array.isEmpty()
                        || !array.valueStream()
                                .allMatch(element -> element.isNull()
                                        || SUBARRAY.matcher(element.asText()).matches()),
                "it may be a multidimensional array, which Debezium cannot send");
        ArrayNode elements = JsonNodeFactory.instance.arrayNode(array.size());
        boolean hasDocuments = elementSchema.path("name").asText().equals("io.debezium.data.Json");
        for (JsonNode element : array) {
            elements.add(
                    element.isNull() || hasDocuments
                            ? element
                            : convertWithSchema(toElementColumn(column), element, elementSchema));
        }
        return elements;
    }

    /** The elements of an array in a {@code jsonb} column are converted for that column. */
    private static Column toElementColumn(Column column) {
        return column.type().elementType() instanceof DataType type
                ? new Column(column.id(), column.name(), type, true)
                : column;
    }

    private static JsonNode convertWithoutSchema(Column column, JsonNode value) {
        checkArgument(
                column.type().elementType() == null,
                "an array needs its schema; set schemas.enable=true for value.converter");
        TypeKind kind = column.type().kind();
        boolean isAmbiguous = switch (kind) {
            case TIMESTAMP, TIMESTAMPTZ -> value.isNumber();
            case BYTEA -> true;
            // The text 1234 is also the Base64 of a decimal's bytes.
            case NUMERIC, BIGINT, REAL, DOUBLE ->
                value.isTextual()
                        && value.asText().length() % 4 == 0
                        && BASE64.matcher(value.asText()).matches();
            default -> false;
        };
        checkArgument(
                !isAmbiguous,
                "its unit or encoding is unknown; set schemas.enable=true for key.converter and value.converter");
        return kind == TypeKind.DATE && value.isNumber() ? formatDate(value) : parseDocument(column, value);
    }

    private static JsonNode parseDocument(Column column, JsonNode value) {
        if (column.type().kind() != TypeKind.JSONB || !value.isTextual()) {
            return value;
        }
        // The row reader takes an embedded value as the text of a document, which keeps the JSON null apart from NULL.
        return JsonNodeFactory.instance.binaryNode(value.asText().getBytes(StandardCharsets.UTF_8));
    }

    private static JsonNode formatDate(JsonNode value) {
        return formatTime(LocalDate.ofEpochDay(getLong(value)).toString());
    }

    private static JsonNode formatTimestamp(JsonNode value, ChronoUnit unit) {
        return formatTime(LocalDate.EPOCH
                .atStartOfDay()
                .plus(getLong(value), unit)
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME));
    }

    /** A column of another type receives the number. */
    private static JsonNode formatTimeOfDay(Column column, JsonNode value, ChronoUnit unit) {
        if (column.type().kind() != TypeKind.TIME) {
            return value;
        }
        Duration time = Duration.of(getLong(value), unit);
        return TextNode.valueOf(
                time.equals(Duration.ofDays(1))
                        ? "24:00:00"
                        : LocalTime.ofNanoOfDay(time.toNanos()).format(DateTimeFormatter.ISO_LOCAL_TIME));
    }

    private static JsonNode formatTime(String isoText) {
        checkArgument(Character.isDigit(isoText.charAt(0)), "the year of %s is not between 1 and 9999", isoText);
        return TextNode.valueOf(isoText);
    }

    private static JsonNode formatDecimal(JsonNode bytes, JsonNode scale) {
        return JsonNodeFactory.instance.numberNode(new BigDecimal(
                new BigInteger(Base64.getDecoder().decode(bytes.asText())), Integer.parseInt(scale.asText())));
    }

    private static long getLong(JsonNode value) {
        checkArgument(value.isIntegralNumber() && value.canConvertToLong(), "expected a 64-bit integer");
        return value.longValue();
    }

    private static SonmarException toError(Column column, JsonNode value, String reason) {
        return SqlState.INVALID_TEXT_REPRESENTATION.toException(
                "column \"%s\", value %.100s: %s", column.name(), value, reason);
    }
}
