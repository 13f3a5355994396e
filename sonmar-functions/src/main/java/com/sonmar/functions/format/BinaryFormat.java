package com.sonmar.functions.format;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.time.Dates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary input and output of every type. */
public final class BinaryFormat {
    /** Binary dates and timestamps count from 2000-01-01. */
    private static final long EPOCH_DAY = Dates.toDay(2000, 1, 1);

    private static final long EPOCH_MICROS = EPOCH_DAY * Dates.MICROS_PER_DAY;
    private static final int JSONB_VERSION = 1;
    private static final int NUMERIC_BASE = 10_000;
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int NUMERIC_NAN = 0xC000;

    private BinaryFormat() {}

    /** Appends the value in {@code data[start, end)} to {@code output}, applying the modifiers of {@code type}. */
    public static void parse(DataType type, byte[] data, int start, int end, VectorBuilder output) {
        output.appendObject(readValue(type, ByteBuffer.wrap(data, start, end - start)));
    }

    public static Value parse(DataType type, byte[] data) {
        return new Value(type, readValue(type, ByteBuffer.wrap(data)));
    }

    /** Writes a row that is not null, without its length. */
    public static void write(DataType type, Vector vector, int row, ByteOutput output) {
        if (vector instanceof LongVector longs) {
            writeLong(type, longs.values()[row], output);
        } else {
            writeObject(type, requireNonNull(vector.getObject(row)), output);
        }
    }

    private static Object readValue(DataType type, ByteBuffer input) {
        int length = input.remaining();
        try {
            Object value = readPrefix(type, input);
            check(!input.hasRemaining(), type, length + " bytes are too many");
            return value;
        } catch (BufferUnderflowException e) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.toException(
                    "incorrect binary data format for type %s: %d bytes are too few", type, length);
        }
    }

    private static Object readPrefix(DataType type, ByteBuffer input) {
        return switch (type.kind()) {
            case BOOLEAN -> Long.valueOf(input.get() == 0 ? 0 : 1);
            case SMALLINT -> Long.valueOf(input.getShort());
            case INTEGER -> Long.valueOf(input.getInt());
            case BIGINT -> Long.valueOf(input.getLong());
            case REAL -> Double.valueOf(input.getFloat());
            case DOUBLE -> Double.valueOf(input.getDouble());
            case NUMERIC -> Numerics.fit(readNumeric(input), type);
            case DATE ->
                Long.valueOf(Dates.checkDate(checkFinite(input.getInt(), Integer.MAX_VALUE, type) + EPOCH_DAY));
            case TIME -> Long.valueOf(readTime(input));
            case TIMESTAMP, TIMESTAMPTZ ->
                Long.valueOf(Dates.addMicros(checkFinite(input.getLong(), Long.MAX_VALUE, type), EPOCH_MICROS));
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield new Interval(input.getInt(), days, micros);
            }
            case UUID -> new ByteString(readBytes(input, TypeOids.getTypeLength(type)));
            case BYTEA -> new ByteString(readBytes(input, input.remaining()));
            case TEXT, VARCHAR, UNKNOWN -> readText(type, input);
            case JSONB -> {
                check(input.get() == JSONB_VERSION, type, "the version is not " + JSONB_VERSION);
                yield ByteString.ofUtf8(
                        Jsonb.normalizeText(readText(type, input).toString()));
            }
            case JSON -> {
                ByteString text = readText(type, input);
                Jsonb.checkText(text.toString());
                yield text;
            }
            case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE -> Long.valueOf(Integer.toUnsignedLong(input.getInt()));
            case ARRAY -> readArray(type, input);
        };
    }

    private static long readTime(ByteBuffer input) {
        long micros = input.getLong();
        if (micros < 0 || micros > Dates.MICROS_PER_DAY) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException("time out of range: %d microseconds", micros);
        }
        return micros;
    }

    private static ByteString readText(DataType type, ByteBuffer input) {
        byte[] text = readBytes(input, input.remaining());
        Utf8.validate(text, 0, text.length);
        return new ByteString(Arrays.copyOf(text, Utf8.fitLength(type, text, 0, text.length)));
    }

    private static BigDecimal readNumeric(ByteBuffer input) {
        int groupCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if (sign >= NUMERIC_NAN) {
            throw Numerics.createNonFiniteError(sign == NUMERIC_NAN ? "NaN" : "Infinity");
        }
        check(
                (sign == 0 || sign == NUMERIC_NEGATIVE) && scale <= Numerics.MAX_SCALE,
                DataType.NUMERIC,
                "invalid sign or scale");
        BigInteger unscaled = BigInteger.ZERO;
        for (int i = 0; i < groupCount; i++) {
            int group = input.getChar();
            check(group < NUMERIC_BASE, DataType.NUMERIC, "invalid digit");
            unscaled = unscaled.multiply(BigInteger.valueOf(NUMERIC_BASE)).add(BigInteger.valueOf(group));
        }
        return new BigDecimal(sign == 0 ? unscaled : unscaled.negate(), 4 * (groupCount - 1 - weight))
                .setScale(scale, RoundingMode.DOWN);
    }

    private static List<@Nullable Object> readArray(DataType type, ByteBuffer input) {
        DataType elementType = requireNonNull(type.elementType());
        int dimensionCount = input.getInt();
        input.getInt(); // The flag for null elements is redundant.
        int elementOid = input.getInt();
        if (elementOid != TypeOids.getOid(elementType)) {
            throw SqlState.DATATYPE_MISMATCH.toException(
                    "binary data for type %s has the element type OID %d", type, elementOid);
        }
        int elementCount = dimensionCount == 1 ? input.getInt() : 0;
        if (dimensionCount != 0 && (dimensionCount != 1 || (input.getInt() != 1 && elementCount != 0))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "arrays with several dimensions or a lower bound other than 1 are not supported");
        }
        check(elementCount >= 0, type, "negative element count");
        List<@Nullable Object> elements = new ArrayList<>();
        ExponentLimit limit = new ExponentLimit();
        for (int i = 0; i < elementCount; i++) {
            int length = input.getInt();
            check(length >= -1 && length <= input.remaining(), type, "invalid element length " + length);
            ArrayLimit.checkElementCount(i + 1);
            elements.add(
                    length < 0
                            ? null
                            : limit.addValue(
                                    readValue(elementType, ByteBuffer.wrap(readBytes(input, length))), length));
        }
        return elements;
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }

    private static long checkFinite(long value, long infinity, DataType type) {
        if (value == infinity || value == -infinity - 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("infinite values of type %s are not supported", type);
        }
        return value;
    }

    private static void check(boolean condition, DataType type, String problem) {
        if (!condition) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.toException(
                    "incorrect binary data format for type %s: %s", type, problem);
        }
    }

    /** Throws SQLSTATE 0A000 if {@code type} has no binary output. */
    public static void checkWritable(DataType type) {
        if (type.elementType() instanceof DataType elementType) {
            checkWritable(elementType);
        } else if (TypeOids.isCatalogString(type) && type.precision() == 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "binary output of the type with OID %d is not supported; cast it to oid or text",
                    TypeOids.getOid(type));
        }
    }

    private static void writeLong(DataType type, long value, ByteOutput output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((int) value);
            case SMALLINT -> output.writeShort((int) value);
            case INTEGER, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE -> output.writeInt((int) value);
            case DATE -> output.writeInt((int) (value - EPOCH_DAY));
            case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(value - EPOCH_MICROS);
            case NUMERIC -> writeNumeric(BigDecimal.valueOf(value, type.scale()), output);
            default -> output.writeLong(value);
        }
    }

    private static void writeObject(DataType type, Object value, ByteOutput output) {
        switch (value) {
            case Long number -> writeLong(type, number, output);
            case Double number
            when type.kind() == TypeKind.REAL -> output.writeInt(Float.floatToIntBits(number.floatValue()));
            case Double number -> output.writeLong(Double.doubleToLongBits(number));
            case BigDecimal number -> writeNumeric(number, output);
            case Interval(int months, int days, long micros) -> {
                output.writeLong(micros);
                output.writeInt(days);
                output.writeInt(months);
            }
            case ByteString(byte[] bytes) -> {
                checkWritable(type);
                if (type.kind() == TypeKind.JSONB) {
                    output.writeByte(JSONB_VERSION);
                }
                output.writeBytes(bytes);
            }
            default -> writeArray(requireNonNull(type.elementType()), (List<?>) value, output);
        }
    }

    private static void writeNumeric(BigDecimal number, ByteOutput output) {
        int fractionGroupCount = Math.ceilDiv(number.scale(), 4);
        String digits = number.signum() == 0
                ? ""
                : number.abs().setScale(4 * fractionGroupCount).unscaledValue().toString();
        int totalGroupCount = Math.ceilDiv(digits.length(), 4);
        String padded = "0".repeat(4 * totalGroupCount - digits.length()) + digits;
        int groupCount = totalGroupCount;
        while (groupCount > 0 && padded.startsWith("0000", 4 * (groupCount - 1))) {
            groupCount--;
        }
        output.writeShort(groupCount);
        output.writeShort(groupCount == 0 ? 0 : totalGroupCount - fractionGroupCount - 1);
        output.writeShort(number.signum() < 0 ? NUMERIC_NEGATIVE : 0);
        output.writeShort(Math.max(number.scale(), 0));
        for (int i = 0; i < groupCount; i++) {
            output.writeShort(Integer.parseInt(padded, 4 * i, 4 * i + 4, 10));
        }
    }

    private static void writeArray(DataType elementType, List<?> elements, ByteOutput output) {
        output.writeInt(elements.isEmpty() ? 0 : 1);
        output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        output.writeInt(TypeOids.getOid(elementType));
        if (!elements.isEmpty()) {
            output.writeInt(elements.size());
            output.writeInt(1);
        }
        for (Object element : elements) {
            int lengthIndex = output.size();
            output.writeInt(-1);
            if (element != null) {
                writeObject(elementType, element, output);
                output.setInt(lengthIndex, output.size() - lengthIndex - Integer.BYTES);
            }
        }
    }
}
