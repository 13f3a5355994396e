package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.TextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/**
 * Maps SQL types to the Parquet types that the Iceberg specification prescribes. A physical vector holds Parquet's own
 * values: integers as longs, floating-point numbers as doubles, and everything else as bytes.
 */
public final class ParquetTypes {
    private static final int MAX_INT32_PRECISION = 9;
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final int UUID_BYTES = 16;
    private static final int MICROS_SCALE = 6;
    private static final Splitter INTERVAL_SPLITTER =
            Splitter.on(CharMatcher.anyOf("PMDTS")).omitEmptyStrings();

    private static final Splitter NUMBER_SPLITTER =
            Splitter.on(CharMatcher.anyOf("{,}")).omitEmptyStrings();

    private ParquetTypes() {}

    /** Returns whether {@code type} is stored as a Parquet decimal. Other numeric types are stored as text or unscaled. */
    public static boolean isDecimal(DataType type) {
        return type.kind() == TypeKind.NUMERIC
                && type.precision() > 0
                && type.precision() <= MAX_DECIMAL_PRECISION
                && type.scale() >= 0
                && type.scale() <= type.precision();
    }

    static SchemaElement toSchemaElement(Column column) {
        DataType type = column.type();
        SchemaElement element = new SchemaElement(column.name())
                .setField_id(column.id())
                .setRepetition_type(column.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        return switch (type.kind()) {
            case BOOLEAN -> element.setType(Type.BOOLEAN);
            case SMALLINT, INTEGER -> element.setType(Type.INT32);
            case BIGINT, OID -> element.setType(Type.INT64);
            case REAL -> element.setType(Type.FLOAT);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case NUMERIC -> setNumericType(element, type);
            case TEXT, VARCHAR, JSON, JSONB, INTERVAL, ARRAY -> setStringType(element);
            case BYTEA -> element.setType(Type.BYTE_ARRAY);
            case UUID ->
                element.setType(Type.FIXED_LEN_BYTE_ARRAY)
                        .setType_length(UUID_BYTES)
                        .setLogicalType(LogicalType.UUID(new UUIDType()));
            case DATE ->
                element.setType(Type.INT32)
                        .setConverted_type(ConvertedType.DATE)
                        .setLogicalType(LogicalType.DATE(new DateType()));
            case TIME -> element.setType(Type.INT64).setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
            case TIMESTAMP, TIMESTAMPTZ ->
                element.setType(Type.INT64)
                        .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, micros)));
            default ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "column \"%s\" has type %s, which cannot be archived", column.name(), type);
        };
    }

    private static SchemaElement setStringType(SchemaElement element) {
        return element.setType(Type.BYTE_ARRAY)
                .setConverted_type(ConvertedType.UTF8)
                .setLogicalType(LogicalType.STRING(new StringType()));
    }

    private static SchemaElement setNumericType(SchemaElement element, DataType type) {
        boolean isLong = type.getRepresentation() == Representation.LONG;
        if (!isDecimal(type)) {
            return isLong ? element.setType(Type.INT64) : setStringType(element);
        }
        if (isLong) {
            element.setType(type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64);
        } else {
            element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(TypeUtil.decimalRequiredBytes(type.precision()));
        }
        return element.setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(type.precision())
                .setScale(type.scale())
                .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
    }

    static Vector toPhysical(DataType type, Vector vector) {
        if (!(vector instanceof ObjectVector objects)) {
            return vector;
        }
        TextFormat arrayFormat = new TextFormat("UTC");
        VectorBuilder builder = new VectorBuilder(DataType.BYTEA, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            builder.appendObject(
                    switch (objects.getObject(row)) {
                        case null -> null;
                        case BigDecimal number -> new ByteString(encodeNumeric(type, number));
                        case Interval interval -> ByteString.ofUtf8(formatInterval(interval));
                        case List<?> numbers when isNumberArray(type) -> ByteString.ofUtf8(formatNumbers(numbers));
                        default -> ByteString.ofUtf8(arrayFormat.format(type, objects, row));
                    });
        }
        return builder.build();
    }

    /** Returns whether the elements of {@code type} can have thousands of decimals. */
    private static boolean isNumberArray(DataType type) {
        return DataType.NUMERIC.equals(type.elementType());
    }

    /** PostgreSQL's syntax, with an exponent in place of a long run of leading zeros. */
    private static String formatNumbers(List<?> numbers) {
        return numbers.stream()
                .map(element -> !(element instanceof BigDecimal number)
                        ? "NULL"
                        : ObjectVector.countLongFraction(number) > 0 ? number.toString() : number.toPlainString())
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static List<@Nullable Object> parseNumbers(String text) {
        List<@Nullable Object> numbers = new ArrayList<>();
        for (String element : NUMBER_SPLITTER.split(text)) {
            numbers.add(element.equals("NULL") ? null : new BigDecimal(element));
        }
        return numbers;
    }

    /** ISO 8601 with the three independent fields of an interval, each of which has its own sign. */
    private static String formatInterval(Interval interval) {
        return "P" + interval.months() + "M" + interval.days() + "DT"
                + BigDecimal.valueOf(interval.micros(), MICROS_SCALE)
                        .stripTrailingZeros()
                        .toPlainString() + "S";
    }

    private static Interval parseInterval(String text) {
        List<String> fields = INTERVAL_SPLITTER.splitToList(text);
        return new Interval(
                Integer.parseInt(fields.get(0)),
                Integer.parseInt(fields.get(1)),
                new BigDecimal(fields.get(2)).movePointRight(MICROS_SCALE).longValueExact());
    }

    private static byte[] encodeNumeric(DataType type, BigDecimal number) {
        if (!isDecimal(type)) {
            return number.toString().getBytes(StandardCharsets.UTF_8);
        }
        byte[] digits = number.setScale(type.scale()).unscaledValue().toByteArray();
        byte[] padded = new byte[TypeUtil.decimalRequiredBytes(type.precision())];
        Arrays.fill(padded, (byte) (number.signum() < 0 ? -1 : 0));
        System.arraycopy(digits, 0, padded, padded.length - digits.length, digits.length);
        return padded;
    }

    /** Returns the SQL values of a physical vector of an archive column. */
    public static Vector fromPhysical(DataType type, Vector vector) {
        if (type.getRepresentation() != Representation.OBJECT) {
            return vector;
        }
        if (vector instanceof LongVector unscaled) {
            return unscaled.toWideNumeric(type.scale());
        }
        TextFormat arrayFormat = new TextFormat("UTC");
        VectorBuilder builder = new VectorBuilder(type, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            if (vector.getObject(row) instanceof ByteString encoded) {
                switch (type.kind()) {
                    case ARRAY -> {
                        if (isNumberArray(type)) {
                            builder.appendObject(parseNumbers(encoded.toString()));
                        } else {
                            arrayFormat.parse(type, encoded.bytes(), 0, encoded.bytes().length, builder);
                        }
                    }
                    case INTERVAL -> builder.appendObject(parseInterval(encoded.toString()));
                    default ->
                        builder.appendObject(
                                isDecimal(type)
                                        ? new BigDecimal(new BigInteger(encoded.bytes()), type.scale())
                                        : new BigDecimal(encoded.toString()));
                }
            } else {
                builder.appendNull();
            }
        }
        return builder.build();
    }

    /** Encodes a Long or a ByteString as a bound of Parquet's statistics. */
    public static byte[] encodeBound(Column column, Object bound) {
        if (bound instanceof ByteString string) {
            return string.bytes();
        }
        int byteCount = switch (requireNonNull(toSchemaElement(column).getType())) {
            case BOOLEAN -> 1;
            case INT32 -> Integer.BYTES;
            default -> Long.BYTES;
        };
        return Arrays.copyOf(
                ByteSink.wrap(new byte[Long.BYTES]).putLong((Long) bound).array(), byteCount);
    }

    /** Decodes what {@link #encodeBound} returned. */
    public static Object decodeBound(DataType type, byte[] bytes) {
        if (type.getRepresentation() == Representation.BYTES) {
            return new ByteString(bytes);
        }
        ByteBuffer buffer = ByteSink.wrap(bytes);
        return switch (bytes.length) {
            case 1 -> (long) buffer.get();
            case Integer.BYTES -> (long) buffer.getInt();
            default -> buffer.getLong();
        };
    }
}
