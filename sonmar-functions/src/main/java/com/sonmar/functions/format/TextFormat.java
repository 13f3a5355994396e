package com.sonmar.functions.format;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.time.DateTimeParser;
import com.sonmar.functions.time.DateTimeText;
import com.sonmar.functions.time.IntervalParser;
import com.sonmar.functions.time.IsoTimestampParser;
import com.sonmar.functions.time.SqlTimeZone;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text input and output of every type, in one time zone. It is thread-safe. */
public final class TextFormat {
    private final SqlTimeZone zone;
    private final OptionalLong nowMicros;

    /** Creates a format that refuses relative input such as "now". */
    public TextFormat(String timeZone) {
        zone = SqlTimeZone.of(timeZone);
        nowMicros = OptionalLong.empty();
    }

    public TextFormat(EvaluationContext context) {
        zone = SqlTimeZone.of(context.timeZone());
        nowMicros = context.hasCut() ? OptionalLong.of(context.nowMicros()) : OptionalLong.empty();
    }

    /** Appends the value in {@code data[start, end)} to {@code output}, applying the modifiers of {@code type} as an assignment does. */
    public void parse(DataType type, byte[] data, int start, int end, VectorBuilder output) {
        switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> {
                long value = type.precision() <= DataType.MAX_LONG_PRECISION
                                && (type.precision() > 0 || type.kind() != TypeKind.NUMERIC)
                        ? NumberText.parsePlain(type, data, start, end)
                        : NumberText.NO_MATCH;
                if (value != NumberText.NO_MATCH) {
                    output.appendLong(value);
                    return;
                }
            }
            case DOUBLE -> {
                double value = NumberText.parsePlainDouble(data, start, end);
                if (!Double.isNaN(value)) {
                    output.appendDouble(value);
                    return;
                }
            }
            case DATE, TIMESTAMP, TIMESTAMPTZ -> {
                long value = IsoTimestampParser.parse(type.kind(), data, start, end, zone);
                if (value != IsoTimestampParser.NO_MATCH) {
                    output.appendLong(value);
                    return;
                }
            }
            default -> {}
        }
        Utf8.validate(data, start, end);
        switch (type.kind()) {
            case TEXT, VARCHAR, UNKNOWN -> output.appendBytes(data, start, Utf8.fitLength(type, data, start, end));
            case UUID -> output.appendObject(new ByteString(ByteStringText.parseUuid(data, start, end)));
            default -> output.appendObject(parseText(type, Utf8.decode(data, start, end)));
        }
    }

    public Value parse(DataType type, String text) {
        byte[] data = text.getBytes(StandardCharsets.UTF_8);
        VectorBuilder output = new VectorBuilder(type, 1);
        parse(type, data, 0, data.length, output);
        return new Value(type, output.build().getObject(0));
    }

    /** Writes the UTF-8 text of a row that is not null. */
    public void write(DataType type, Vector vector, int row, ByteOutput output) {
        if (vector instanceof LongVector longs && Numerics.isExact(type.kind())) {
            NumberText.writeDecimal(longs.values()[row], type.scale(), output);
        } else if (vector instanceof BinaryVector bytes
                && type.kind() != TypeKind.UUID
                && type.kind() != TypeKind.BYTEA) {
            output.writeBytes(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
        } else {
            output.writeUtf8(format(type, vector, row));
        }
    }

    /** Returns the text of a row that is not null. */
    public String format(DataType type, Vector vector, int row) {
        return formatObject(type, requireNonNull(vector.getObject(row)));
    }

    /** Returns the text of {@code value}, or null for SQL NULL. */
    public @Nullable String format(Value value) {
        return value.object() == null ? null : formatObject(value.type(), value.object());
    }

    static SonmarException createSyntaxError(DataType type, String text) {
        return SqlState.INVALID_TEXT_REPRESENTATION.toException("invalid input syntax for type %s: \"%s\"", type, text);
    }

    /** Returns {@code value} if it is in the range of an OID. */
    public static long checkOid(long value) {
        if (value >>> Integer.SIZE != 0) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("value %d is out of range for type oid", value);
        }
        return value;
    }

    /** The text of an alias needs the catalog, so the binder converts it, but not inside an array. */
    private static SonmarException createAliasError(DataType type) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException("the text of an array of %s is not supported", type);
    }

    private Object parseText(DataType type, String text) {
        return switch (type.kind()) {
            case BOOLEAN -> parseBoolean(text);
            case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(type, text);
            case REAL, DOUBLE -> NumberText.parseFloatingPoint(type, text);
            case NUMERIC -> Numerics.fit(Numerics.parse(text.trim()), type);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type.kind(), text, zone, nowMicros);
            case INTERVAL -> IntervalParser.parse(text);
            case BYTEA -> new ByteString(ByteStringText.parseBytea(text));
            case JSONB -> ByteString.ofUtf8(Jsonb.normalizeText(text));
            case JSON -> {
                Jsonb.checkText(text);
                yield ByteString.ofUtf8(text);
            }
            case OID -> {
                long value = NumberText.parseInteger(DataType.BIGINT, text);
                yield value == (int) value ? Integer.toUnsignedLong((int) value) : checkOid(value);
            }
            case REGCLASS, REGTYPE, REGNAMESPACE, REGROLE -> throw createAliasError(type);
            case ARRAY -> parseArray(requireNonNull(type.elementType()), text);
            case TEXT, VARCHAR, UNKNOWN, UUID -> throw new IllegalArgumentException(type + " is parsed from bytes");
        };
    }

    private List<@Nullable Object> parseArray(DataType elementType, String text) {
        List<@Nullable Object> elements = new ArrayList<>();
        ExponentLimit limit = new ExponentLimit();
        for (String element : ArrayText.split(text)) {
            elements.add(
                    element == null
                            ? null
                            : limit.addValue(parse(elementType, element).object(), element.length()));
        }
        return elements;
    }

    private static long parseBoolean(String text) {
        return switch (text.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
            default -> throw createSyntaxError(DataType.BOOLEAN, text);
        };
    }

    private String formatObject(DataType type, Object value) {
        return switch (type.kind()) {
            case BOOLEAN -> (Long) value != 0 ? "t" : "f";
            case SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, JSON, JSONB, OID, UNKNOWN -> value.toString();
            case REGCLASS, REGTYPE, REGNAMESPACE, REGROLE -> throw createAliasError(type);
            case REAL, DOUBLE -> NumberText.formatFloatingPoint(type.kind(), (Double) value);
            case NUMERIC -> Numerics.toBigDecimal(type, value).toPlainString();
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeText.format(type.kind(), (Long) value, zone);
            case INTERVAL -> DateTimeText.format((Interval) value);
            case UUID -> ByteStringText.formatUuid(((ByteString) value).bytes());
            case BYTEA -> ByteStringText.formatBytea(((ByteString) value).bytes());
            case ARRAY -> {
                ArrayLimit.checkFractions((List<?>) value);
                List<String> texts = ((List<?>) value)
                        .stream()
                                .map(element ->
                                        ArrayText.quote(format(new Value(requireNonNull(type.elementType()), element))))
                                .toList();
                yield type.getLowerBound() == 0 ? String.join(" ", texts) : "{" + String.join(",", texts) + "}";
            }
        };
    }
}
