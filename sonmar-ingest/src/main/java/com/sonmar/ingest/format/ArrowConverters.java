package com.sonmar.ingest.format;

import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.time.SqlTimeZone;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.Decimal256Vector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeSecVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.LargeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.util.ReusableByteArray;
import org.jspecify.annotations.Nullable;

/**
 * Creates converters, each of which appends the value at a row of an Arrow vector to the assembler. A value that would
 * change is an error.
 */
final class ArrowConverters {
    static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int UUID_BYTES = 16;
    private static final Set<TypeKind> TEXT_KINDS = Set.of(
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.UUID,
            TypeKind.JSONB,
            TypeKind.TIME,
            TypeKind.INTERVAL,
            TypeKind.ARRAY);
    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final Set<TypeKind> FLOAT_KINDS = Set.of(TypeKind.REAL, TypeKind.DOUBLE);

    private final RowAssembler assembler;
    private final SqlTimeZone timeZone;
    private final ReusableByteArray valueBytes = new ReusableByteArray();

    /** Receives the values instead of the assembler, if they are the elements of an array. */
    private final @Nullable ArrayAssembler elements;

    ArrowConverters(RowAssembler assembler, SqlTimeZone timeZone) {
        this(assembler, timeZone, null);
    }

    private ArrowConverters(RowAssembler assembler, SqlTimeZone timeZone, @Nullable ArrayAssembler elements) {
        this.elements = elements;
        this.assembler = assembler;
        this.timeZone = timeZone;
    }

    private DataType getType(int column) {
        return elements == null ? assembler.getType(column) : elements.getElementType();
    }

    private VectorBuilder getBuilder(int column) {
        return elements == null ? assembler.getBuilder(column) : elements.getBuilder();
    }

    IntConsumer createConverter(int field, FieldVector vector, DictionaryProvider dictionaries) {
        if (vector instanceof ExtensionTypeVector<?> extension) {
            return createConverter(field, extension.getUnderlyingVector(), dictionaries);
        }
        DictionaryEncoding encoding = vector.getField().getDictionary();
        IntConsumer converter = encoding == null
                ? createValueConverter(field, vector, dictionaries)
                : createDictionaryConverter(
                        field,
                        (BaseIntVector) vector,
                        dictionaries.lookup(encoding.getId()).getVector(),
                        dictionaries);
        IntConsumer checked = row -> {
            try {
                converter.accept(row);
            } catch (ArithmeticException e) {
                throw assembler.toValueError(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        field,
                        formatValue(vector, row),
                        "the value is out of range or not exact for type " + getType(field));
            }
        };
        // The assembler makes a column NULL if the row gives it no value.
        return vector.getNullCount() == 0
                ? checked
                : row -> {
                    if (!vector.isNull(row)) {
                        checked.accept(row);
                    }
                };
    }

    private IntConsumer createDictionaryConverter(
            int field, BaseIntVector indexes, FieldVector dictionary, DictionaryProvider dictionaries) {
        IntConsumer converter = createConverter(field, dictionary, dictionaries);
        int dictionarySize = dictionary.getValueCount();
        return row -> converter.accept((int) Objects.checkIndex(indexes.getValueAsLong(row), dictionarySize));
    }

    private IntConsumer createValueConverter(int field, FieldVector vector, DictionaryProvider dictionaries) {
        DataType type = field == RowAssembler.OPERATION_FIELD ? DataType.TEXT : getType(field);
        TypeKind kind = type.kind();
        ArrowType arrowType = vector.getField().getType();
        boolean isString = arrowType instanceof ArrowType.Utf8
                || arrowType instanceof ArrowType.LargeUtf8
                || arrowType instanceof ArrowType.Utf8View;
        boolean isNumber = INTEGER_KINDS.contains(kind) || FLOAT_KINDS.contains(kind) || kind == TypeKind.NUMERIC;
        return switch (vector) {
            case NullVector _ -> elements == null ? _ -> assembler.appendNull(field) : _ -> {};
            case BitVector bits when kind == TypeKind.BOOLEAN -> row -> appendLong(field, bits.get(row));
            case UInt8Vector integers
            when isNumber -> row -> appendDecimal(field, new BigDecimal(integers.getObjectNoOverflow(row)));
            case BaseIntVector integers
            when INTEGER_KINDS.contains(kind) -> row -> appendInteger(field, integers.getValueAsLong(row));
            case BaseIntVector integers
            when isNumber -> row -> appendDecimal(field, BigDecimal.valueOf(integers.getValueAsLong(row)));
            case FloatingPointVector floats
            when FLOAT_KINDS.contains(kind) -> row -> appendDouble(field, floats.getValueAsDouble(row));
            case FloatingPointVector floats
            when isNumber -> row -> appendDecimal(field, toDecimal(floats.getValueAsDouble(row)));
            case DecimalVector decimals when isNumber -> createDecimalConverter(field, decimals);
            case Decimal256Vector decimals when isNumber -> row -> appendDecimal(field, decimals.getObject(row));
            case ListVector lists
            when kind == TypeKind.ARRAY ->
                createListConverter(
                        field,
                        lists.getDataVector(),
                        lists::getElementStartIndex,
                        lists::getElementEndIndex,
                        dictionaries);
            case LargeListVector lists
            when kind == TypeKind.ARRAY ->
                createListConverter(
                        field,
                        lists.getDataVector(),
                        lists::getElementStartIndex,
                        lists::getElementEndIndex,
                        dictionaries);
            case FixedSizeListVector lists
            when kind == TypeKind.ARRAY ->
                createListConverter(
                        field,
                        lists.getDataVector(),
                        lists::getElementStartIndex,
                        lists::getElementEndIndex,
                        dictionaries);
            case VariableWidthFieldVector strings
            when isString && (TEXT_KINDS.contains(kind) || type.equals(DataType.NUMERIC)) ->
                row -> {
                    int length = readBytes(strings, row);
                    if (elements == null) {
                        assembler.appendUnambiguousText(field, valueBytes.getBuffer(), 0, length);
                    } else {
                        elements.appendText(valueBytes.getBuffer(), length);
                    }
                };
            case VariableWidthFieldVector binaries
            when !isString && kind == TypeKind.BYTEA ->
                row -> {
                    int length = readBytes(binaries, row);
                    appendValueBytes(field, length);
                };
            case FixedSizeBinaryVector binaries
            when kind == TypeKind.BYTEA || (kind == TypeKind.UUID && binaries.getByteWidth() == UUID_BYTES) ->
                row -> {
                    binaries.read(row, valueBytes);
                    appendValueBytes(field, binaries.getByteWidth());
                };
            default -> createTemporalConverter(field, vector, type);
        };
    }

    /** Throws SQLSTATE 42804 unless {@code vector} has dates, times or durations of {@code type}. */
    private IntConsumer createTemporalConverter(int field, FieldVector vector, DataType type) {
        TypeKind kind = type.kind();
        ArrowType arrowType = vector.getField().getType();
        return switch (vector) {
            case DateDayVector days when kind == TypeKind.DATE -> row -> appendLong(field, checkDay(days.get(row)));
            case DateMilliVector millis
            when kind == TypeKind.DATE ->
                row -> appendLong(field, checkDay(divideExactly(millis.get(row), Interval.MICROS_PER_DAY / 1000)));
            case TimeStampVector times
            when kind == TypeKind.TIMESTAMPTZ || (kind == TypeKind.TIMESTAMP && !hasTimeZone(arrowType)) ->
                createTimestampConverter(field, times, (ArrowType.Timestamp) arrowType);
            case TimeSecVector times
            when kind == TypeKind.TIME -> row -> appendTime(field, times.get(row), TimeUnit.SECOND);
            case TimeMilliVector times
            when kind == TypeKind.TIME -> row -> appendTime(field, times.get(row), TimeUnit.MILLISECOND);
            case TimeMicroVector times
            when kind == TypeKind.TIME -> row -> appendTime(field, times.get(row), TimeUnit.MICROSECOND);
            case TimeNanoVector times
            when kind == TypeKind.TIME -> row -> appendTime(field, times.get(row), TimeUnit.NANOSECOND);
            case DurationVector durations
            when kind == TypeKind.INTERVAL ->
                row -> getBuilder(field)
                        .appendObject(new Interval(
                                0,
                                0,
                                toMicros(DurationVector.get(durations.getDataBuffer(), row), durations.getUnit())));
            case IntervalMonthDayNanoVector intervals
            when kind == TypeKind.INTERVAL ->
                row -> getBuilder(field)
                        .appendObject(new Interval(
                                IntervalMonthDayNanoVector.getMonths(intervals.getDataBuffer(), row),
                                IntervalMonthDayNanoVector.getDays(intervals.getDataBuffer(), row),
                                toMicros(
                                        IntervalMonthDayNanoVector.getNanoseconds(intervals.getDataBuffer(), row),
                                        TimeUnit.NANOSECOND)));
            default ->
                throw SqlState.DATATYPE_MISMATCH.toException(
                        "column \"%s\" has type %s, to which Arrow type %s has no lossless conversion",
                        assembler.getFieldName(field),
                        elements == null ? type : assembler.getType(field),
                        elements == null ? arrowType : "List<" + arrowType + ">");
        };
    }

    private IntConsumer createListConverter(
            int column,
            FieldVector values,
            IntToLongFunction getStart,
            IntToLongFunction getEnd,
            DictionaryProvider dictionaries) {
        ArrayAssembler array = new ArrayAssembler(assembler, column);
        IntConsumer converter =
                new ArrowConverters(assembler, timeZone, array).createConverter(column, values, dictionaries);
        return row -> {
            long start = getStart.applyAsLong(row);
            long end = getEnd.applyAsLong(row);
            Objects.checkFromToIndex(start, end, values.getValueCount());
            array.appendArray((int) start, (int) end, converter);
        };
    }

    private IntConsumer createDecimalConverter(int column, DecimalVector decimals) {
        DataType type = getType(column);
        if (type.kind() != TypeKind.NUMERIC
                || type.getRepresentation() != Representation.LONG
                || type.scale() != decimals.getScale()) {
            return row -> appendDecimal(column, decimals.getObject(row));
        }
        long bound = BigInteger.TEN.pow(type.precision()).longValueExact();
        return row -> {
            long offset = (long) row * DecimalVector.TYPE_WIDTH;
            long low = decimals.getDataBuffer().getLong(offset);
            requireExact(
                    decimals.getDataBuffer().getLong(offset + Long.BYTES) == low >> 63 && low > -bound && low < bound);
            appendLong(column, low);
        };
    }

    private IntConsumer createTimestampConverter(int column, TimeStampVector times, ArrowType.Timestamp type) {
        boolean needsTimeZone = getType(column).kind() == TypeKind.TIMESTAMPTZ && !hasTimeZone(type);
        return row -> {
            long micros = toMicros(times.get(row), type.getUnit());
            checkDay(Math.floorDiv(micros, Interval.MICROS_PER_DAY));
            appendLong(column, needsTimeZone ? timeZone.toUtc(micros) : micros);
        };
    }

    private static long toMicros(long value, TimeUnit unit) {
        return switch (unit) {
            case SECOND -> Math.multiplyExact(value, 1_000_000);
            case MILLISECOND -> Math.multiplyExact(value, 1000);
            case MICROSECOND -> value;
            case NANOSECOND -> divideExactly(value, 1000);
        };
    }

    private void appendTime(int column, long value, TimeUnit unit) {
        long micros = toMicros(value, unit);
        requireExact(micros >= 0 && micros <= Interval.MICROS_PER_DAY);
        appendLong(column, micros);
    }

    private void appendValueBytes(int column, int length) {
        if (elements == null) {
            assembler.appendBytes(column, valueBytes.getBuffer(), 0, length);
        } else {
            elements.getBuilder().appendBytes(valueBytes.getBuffer(), 0, length);
        }
    }

    private int readBytes(VariableWidthFieldVector vector, int row) {
        if (vector.getValueLength(row) > InputRows.MAX_ROW_BYTES) {
            throw assembler.toRowError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "column \"" + vector.getName() + "\" is longer than " + InputRows.MAX_ROW_BYTES + " bytes");
        }
        vector.read(row, valueBytes);
        return (int) valueBytes.getLength();
    }

    private void appendLong(int column, long value) {
        getBuilder(column).appendLong(value);
    }

    private void appendInteger(int column, long value) {
        TypeKind kind = getType(column).kind();
        requireExact(kind == TypeKind.BIGINT || value == (kind == TypeKind.INTEGER ? (int) value : (short) value));
        appendLong(column, value);
    }

    private void appendDouble(int column, double value) {
        requireExact(getType(column).kind() == TypeKind.DOUBLE || Double.compare((float) value, value) == 0);
        getBuilder(column).appendDouble(value);
    }

    private void appendDecimal(int column, BigDecimal value) {
        DataType type = getType(column);
        requireExact(Math.abs(value.scale()) <= Short.MAX_VALUE);
        if (INTEGER_KINDS.contains(type.kind())) {
            appendInteger(column, value.longValueExact());
        } else if (FLOAT_KINDS.contains(type.kind())) {
            requireExact(toDecimal(value.doubleValue()).compareTo(value) == 0);
            appendDouble(column, value.doubleValue());
        } else if (type.precision() == 0) {
            getBuilder(column).appendObject(value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY));
        } else {
            BigDecimal scaled = value.setScale(type.scale(), RoundingMode.UNNECESSARY);
            requireExact(scaled.precision() <= type.precision());
            getBuilder(column)
                    .appendObject(
                            type.getRepresentation() == Representation.LONG
                                    ? (Object) scaled.unscaledValue().longValueExact()
                                    : scaled);
        }
    }

    /** Returns the shortest decimal that reads back as {@code value}, or from 2^53 on, where that is another integer, its exact value. */
    private static BigDecimal toDecimal(double value) {
        requireExact(Double.isFinite(value));
        return Math.abs(value) < 0x1p53 ? BigDecimal.valueOf(value) : new BigDecimal(value);
    }

    private static String formatValue(FieldVector vector, int row) {
        return String.valueOf(
                switch (vector) {
                    case TimeStampVector times -> times.get(row);
                    case TimeMilliVector times -> times.get(row);
                    case UInt8Vector integers -> integers.getObjectNoOverflow(row);
                    case BaseIntVector integers -> integers.getValueAsLong(row);
                    default -> vector.getObject(row);
                });
    }

    private static boolean hasTimeZone(ArrowType type) {
        return type instanceof ArrowType.Timestamp timestamp
                && timestamp.getTimezone() != null
                && !timestamp.getTimezone().isEmpty();
    }

    private static long checkDay(long epochDay) {
        requireExact(epochDay >= MIN_DAY && epochDay <= MAX_DAY);
        return epochDay;
    }

    private static long divideExactly(long dividend, long divisor) {
        requireExact(dividend % divisor == 0);
        return dividend / divisor;
    }

    private static void requireExact(boolean exact) {
        if (!exact) {
            throw new ArithmeticException("the conversion would change the value");
        }
    }
}
