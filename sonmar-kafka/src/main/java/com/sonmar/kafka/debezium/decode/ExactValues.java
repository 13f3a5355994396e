package com.sonmar.kafka.debezium.decode;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rejects a value that the type of its column would round or truncate, as it does for an INSERT. */
final class ExactValues {
    private static final Pattern TIMESTAMP = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[T ]\\d.*");
    private static final Pattern MIDNIGHT = Pattern.compile(".{11}00:00:00(\\.0+)?Z?");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?|\\.\\d)\\d*+([eE][+-]?\\d{1,8})?");

    /** The row reader refuses a number with more digits. */
    private static final int MAX_DECIMAL_LENGTH = 150_000;

    /** This encoding of a time without a zone ends in Z too. */
    private static final String ISO_TIME_SCHEMA = "io.debezium.time.IsoTime";

    private ExactValues() {}

    /** {@code value} is in the encoding of JSON Lines. {@code schema} is a missing node if the event has none. */
    static void checkValue(DataType type, JsonNode value, JsonNode schema) {
        if (type.elementType() instanceof DataType elementType) {
            value.forEach(element -> checkValue(elementType, element, schema.path("items")));
            return;
        }
        checkArgument(isExact(type, value, schema), "type %s does not hold it exactly", type);
    }

    private static boolean isExact(DataType type, JsonNode value, JsonNode schema) {
        return switch (type.kind()) {
            case NUMERIC ->
                type.precision() == 0
                        || !(findNumber(value) instanceof BigDecimal number)
                        || number.scale() <= type.scale()
                        || number.signum() == 0
                        || (number.scale() - type.scale() < number.precision()
                                && number.setScale(type.scale(), RoundingMode.DOWN)
                                                .compareTo(number)
                                        == 0);
            case REAL, DOUBLE ->
                isExactFloat(type.kind(), value, schema.path("type").asText());
            case DATE ->
                !TIMESTAMP.matcher(value.asText()).matches()
                        || MIDNIGHT.matcher(value.asText()).matches();
            // Debezium converts a timetz to UTC, and so loses both its offset and its local time.
            case TIME ->
                !TIMESTAMP.matcher(value.asText()).matches()
                        && (!value.asText().endsWith("Z")
                                || schema.path("name").asText().equals(ISO_TIME_SCHEMA));
            case VARCHAR -> type.precision() == 0 || value.asText().codePoints().count() <= type.precision();
            default -> true;
        };
    }

    /** The text of a floating-point value need not be its shortest one, so only that of a wider or exact type is compared. */
    private static boolean isExactFloat(TypeKind kind, JsonNode value, String schemaType) {
        boolean isFloat = schemaType.equals("float") || (schemaType.isEmpty() && value.isFloatingPointNumber());
        if (isFloat
                || (kind == TypeKind.DOUBLE && schemaType.equals("double"))
                || !(findNumber(value) instanceof BigDecimal number)) {
            return true;
        }
        String storedText =
                kind == TypeKind.REAL ? Float.toString(number.floatValue()) : Double.toString(number.doubleValue());
        return !storedText.endsWith("Infinity") && new BigDecimal(storedText).compareTo(number) == 0;
    }

    /** Returns null for NaN, and for a value that the row reader rejects. */
    private static @Nullable BigDecimal findNumber(JsonNode value) {
        if (value.isNumber()) {
            return value.decimalValue();
        }
        String text = value.asText().strip();
        return text.length() <= MAX_DECIMAL_LENGTH && DECIMAL.matcher(text).matches() ? new BigDecimal(text) : null;
    }
}
