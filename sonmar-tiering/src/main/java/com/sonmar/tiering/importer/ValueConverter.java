package com.sonmar.tiering.importer;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.Utf8;
import com.sonmar.functions.time.Dates;
import com.sonmar.tiering.importer.SourceType.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the non-null values of a Parquet column to a table column's type, and only without loss. */
interface ValueConverter {
    int MICROS_SCALE = 6;

    /** Appends a row's value. It throws a SonmarException, ArithmeticException or NumberFormatException if it does not fit. */
    void appendValue(Vector source, int row, VectorBuilder target);

    /**
     * Returns nothing if values of {@code source} cannot be values of {@code target}. Times without a zone are UTC.
     *
     * @param toGregorian converts days or microseconds from the file's calendar
     */
    static Optional<ValueConverter> find(SourceType source, DataType target, LongUnaryOperator toGregorian) {
        Kind kind = source.kind();
        ValueConverter copy = (vector, row, builder) -> builder.appendRow(vector, row);
        if (kind == Kind.NULL) {
            return Optional.of((vector, row, builder) -> builder.appendNull());
        }
        boolean isText = kind == Kind.STRING || kind == Kind.BINARY;
        ValueConverter converter = switch (target.kind()) {
            case BOOLEAN -> kind == Kind.BOOLEAN ? copy : null;
            case SMALLINT -> createScaledConverter(source, 0, Short.MIN_VALUE, Short.MAX_VALUE);
            case INTEGER -> createScaledConverter(source, 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case BIGINT -> createScaledConverter(source, 0, Long.MIN_VALUE, Long.MAX_VALUE);
            case NUMERIC -> kind == Kind.STRING ? createCheckedParser(target) : createNumericConverter(source, target);
            case REAL, DOUBLE -> source.isNumber() ? createFloatConverter(source, target) : null;
            case TEXT, VARCHAR, JSONB -> isText ? createParser(target) : null;
            case UUID -> kind == Kind.UUID ? copy : kind == Kind.STRING ? createParser(target) : null;
            case BYTEA -> isText || kind == Kind.UUID ? copy : null;
            case DATE ->
                kind == Kind.DATE ? createRescaler(0, 0, Dates.MIN_DAY, Dates.MAX_DATE_DAY, toGregorian) : null;
            case TIMESTAMP, TIMESTAMPTZ -> createTimestampConverter(source, toGregorian);
            case TIME ->
                kind == Kind.TIME
                        ? createRescaler(
                                source.scale(), MICROS_SCALE, 0, Dates.MICROS_PER_DAY, LongUnaryOperator.identity())
                        : null;
            case INTERVAL, ARRAY -> kind == Kind.STRING ? createCheckedParser(target) : null;
            default -> null;
        };
        return Optional.ofNullable(converter);
    }

    private static ValueConverter createParser(DataType target) {
        TextFormat format = new TextFormat("UTC");
        return (vector, row, builder) -> {
            BinaryVector strings = (BinaryVector) vector;
            format.parse(target, strings.data(), strings.getStart(row), strings.getEnd(row), builder);
            checkLossless(fitsLength(target, strings.data(), strings.getStart(row), strings.getEnd(row)));
        };
    }

    /** Reads the types that COPY TO and the archive write as strings. */
    private static ValueConverter createCheckedParser(DataType target) {
        TextFormat format = new TextFormat("UTC");
        return (vector, row, builder) -> {
            BinaryVector strings = (BinaryVector) vector;
            byte[] text = Arrays.copyOfRange(strings.data(), strings.getStart(row), strings.getEnd(row));
            Utf8.validate(text, 0, text.length);
            Value value = format.parse(target, Utf8.decode(text, 0, text.length));
            checkLossless(ParsedValues.isLossless(text, value));
            ParsedValues.refuseAmbiguousText(target, text);
            builder.appendObject(value.object());
        };
    }

    /** Returns false if parsing the UTF-8 text as {@code type} cuts off trailing spaces. */
    static boolean fitsLength(DataType type, byte[] data, int start, int end) {
        return type.kind() != TypeKind.VARCHAR || Utf8.fitLength(type, data, start, end) == end;
    }

    /** Returns whether {@code value} is {@code number}, or else prints as it while that is not written as an integer. */
    static boolean isSameNumber(BigDecimal number, double value, boolean isReal) {
        if (!Double.isFinite(value)) {
            return false;
        }
        if (new BigDecimal(value).compareTo(number) == 0) {
            return true;
        }
        boolean isInteger = number.scale() >= 0 && number.stripTrailingZeros().scale() <= 0;
        BigDecimal shortest = new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value));
        return !isInteger
                && (shortest.compareTo(number) == 0
                        || new BigDecimal(value, new MathContext(number.precision())).compareTo(number) == 0);
    }

    private static @Nullable ValueConverter createNumericConverter(SourceType source, DataType target) {
        if (target.getRepresentation() == Representation.LONG) {
            long max = LongMath.pow(10, target.precision()) - 1;
            return createScaledConverter(source, target.scale(), -max, max);
        }
        if (!source.isNumber()) {
            return null;
        }
        return (vector, row, builder) -> {
            BigDecimal number = source.readNumber(vector, row);
            BigDecimal scaled = number.setScale(target.precision() == 0 ? Math.max(0, number.scale()) : target.scale());
            checkLossless(target.precision() == 0 || scaled.precision() <= target.precision());
            builder.appendObject(scaled);
        };
    }

    /** Converts a number to an unscaled long from {@code min} to {@code max}. */
    private static @Nullable ValueConverter createScaledConverter(SourceType source, int scale, long min, long max) {
        if (!source.isNumber()) {
            return null;
        }
        boolean hasLongFactor =
                source.kind() == Kind.DECIMAL && Math.abs(source.scale() - scale) <= DataType.MAX_LONG_PRECISION;
        ValueConverter rescaler =
                hasLongFactor ? createRescaler(source.scale(), scale, min, max, LongUnaryOperator.identity()) : null;
        return (vector, row, builder) -> {
            if (rescaler != null && vector instanceof LongVector) {
                rescaler.appendValue(vector, row, builder);
                return;
            }
            long value = source.readNumber(vector, row).movePointRight(scale).longValueExact();
            checkLossless(value >= min && value <= max);
            builder.appendLong(value);
        };
    }

    private static ValueConverter createRescaler(
            int sourceScale, int targetScale, long min, long max, LongUnaryOperator finisher) {
        long factor = LongMath.pow(10, Math.abs(targetScale - sourceScale));
        return (vector, row, builder) -> {
            long value = ((LongVector) vector).values()[row];
            checkLossless(targetScale >= sourceScale || value % factor == 0);
            long scaled = targetScale >= sourceScale ? Math.multiplyExact(value, factor) : value / factor;
            checkLossless(scaled >= min && scaled <= max);
            builder.appendLong(finisher.applyAsLong(scaled));
        };
    }

    private static ValueConverter createFloatConverter(SourceType source, DataType target) {
        boolean isReal = target.kind() == TypeKind.REAL;
        return (vector, row, builder) -> {
            if (vector instanceof DoubleVector doubles) {
                double value = doubles.values()[row];
                checkLossless(!isReal || Double.isNaN(value) || (float) value == value);
                builder.appendDouble(value);
                return;
            }
            BigDecimal number = source.readNumber(vector, row);
            double value = isReal ? number.floatValue() : number.doubleValue();
            checkLossless(isSameNumber(number, value, isReal));
            builder.appendDouble(value);
        };
    }

    private static @Nullable ValueConverter createTimestampConverter(SourceType source, LongUnaryOperator toGregorian) {
        long min = Dates.MIN_DAY * Dates.MICROS_PER_DAY;
        long max = (Dates.MAX_TIMESTAMP_DAY + 1) * Dates.MICROS_PER_DAY - 1;
        if (source.kind() == Kind.TIMESTAMP) {
            return createRescaler(source.scale(), MICROS_SCALE, min, max, toGregorian);
        }
        if (source.kind() != Kind.INT96_TIMESTAMP) {
            return null;
        }
        return (vector, row, builder) -> {
            Instant time = (Instant) ((ObjectVector) vector).values()[row];
            long micros =
                    TimeUnit.SECONDS.toMicros(time.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(time.getNano());
            checkLossless(time.getNano() % TimeUnit.MICROSECONDS.toNanos(1) == 0 && micros >= min && micros <= max);
            builder.appendLong(toGregorian.applyAsLong(micros));
        };
    }

    private static void checkLossless(boolean condition) {
        if (!condition) {
            throw new ArithmeticException("the value is out of range or would be rounded");
        }
    }
}
