package com.sonmar.ingest.format;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.Utf8;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampMicroTZVector;
import org.apache.arrow.vector.VarCharVector;
import org.jspecify.annotations.Nullable;

/**
 * Converts a range of an Arrow vector at once, for the common cases in which its layout nearly is the column's. Any other
 * type, and any value that fails a check, is left to {@link ArrowConverters}, which names the row in its error.
 */
final class ArrowColumns {
    private static final int MAX_TEXT_BYTES = 2 << 20;
    private static final long MIN_MICROS = ArrowConverters.MIN_DAY * Interval.MICROS_PER_DAY;
    private static final long MAX_MICROS = (ArrowConverters.MAX_DAY + 1) * Interval.MICROS_PER_DAY - 1;

    private final int start;
    private final int count;

    /** Converts {@code count} rows from {@code start} on. */
    ArrowColumns(int start, int count) {
        this.start = start;
        this.count = count;
    }

    /** Returns null if {@code vector} must be converted row by row. */
    @Nullable
    Vector convertColumn(FieldVector vector, DataType type) {
        if (vector.getField().getDictionary() != null) {
            return null;
        }
        TypeKind kind = type.kind();
        return switch (vector) {
            case BigIntVector _
            when kind == TypeKind.BIGINT -> new LongVector(readLongs(vector, 1), readNulls(vector), count);
            case IntVector _ when kind == TypeKind.INTEGER || kind == TypeKind.BIGINT -> convertIntegers(vector);
            case Float8Vector _
            when kind == TypeKind.DOUBLE -> {
                double[] values = new double[count];
                sliceBuffer(vector.getDataBuffer(), Double.BYTES, count)
                        .asDoubleBuffer()
                        .get(values);
                yield new DoubleVector(values, readNulls(vector), count);
            }
            case TimeStampMicroTZVector times
            when kind == TypeKind.TIMESTAMPTZ && !times.getTimeZone().isEmpty() ->
                checkRange(readLongs(vector, 1), vector, MIN_MICROS, MAX_MICROS);
            case DecimalVector decimals
            when kind == TypeKind.NUMERIC
                    && type.getRepresentation() == Representation.LONG
                    && type.scale() == decimals.getScale() -> convertDecimals(decimals, type);
            case VarCharVector strings
            when kind == TypeKind.TEXT || kind == TypeKind.VARCHAR -> convertText(strings, type);
            default -> null;
        };
    }

    private Vector convertIntegers(FieldVector vector) {
        int[] integers = readInts(vector.getDataBuffer(), count);
        long[] values = new long[count];
        for (int row = 0; row < count; row++) {
            values[row] = integers[row];
        }
        return new LongVector(values, readNulls(vector), count);
    }

    private @Nullable Vector convertDecimals(DecimalVector vector, DataType type) {
        long[] words = readLongs(vector, 2);
        long[] values = new long[count];
        long excessBits = 0;
        for (int row = 0; row < count; row++) {
            values[row] = words[2 * row];
            excessBits |= words[2 * row + 1] ^ values[row] >> (Long.SIZE - 1);
        }
        long max = Math.powExact(10L, type.precision()) - 1;
        return excessBits == 0 ? checkRange(values, vector, -max, max) : null;
    }

    private @Nullable Vector convertText(VarCharVector vector, DataType type) {
        int[] offsets = readInts(vector.getOffsetBuffer(), count + 1);
        int firstOffset = offsets[0];
        int signBits = firstOffset;
        for (int row = 0; row < count; row++) {
            signBits |= offsets[row + 1] | offsets[row + 1] - offsets[row];
        }
        if (signBits < 0 || offsets[count] - firstOffset > MAX_TEXT_BYTES) {
            return null;
        }
        byte[] data = new byte[offsets[count] - firstOffset];
        vector.getDataBuffer().getBytes(firstOffset, data);
        for (int row = 0; row <= count; row++) {
            offsets[row] -= firstOffset;
        }
        VectorBuilder builder = VectorBuilder.createWithDictionary(type, count);
        builder.appendAll(new BytesVector(data, offsets, readNulls(vector), count));
        BinaryVector text = (BinaryVector) builder.build();
        return isValidText(text instanceof DictionaryVector encoded ? encoded.dictionary() : text, type) ? text : null;
    }

    private static boolean isValidText(BinaryVector values, DataType type) {
        try {
            for (int row = 0; row < values.size(); row++) {
                int end = values.getEnd(row);
                Utf8.validate(values.data(), values.getStart(row), end);
                if (Utf8.fitLength(type, values.data(), values.getStart(row), end) != end) {
                    return false;
                }
            }
            return true;
        } catch (SonmarException _) {
            return false;
        }
    }

    private @Nullable Vector checkRange(long[] values, FieldVector vector, long min, long max) {
        for (long value : values) {
            if (value < min || value > max) {
                return null;
            }
        }
        return new LongVector(values, readNulls(vector), count);
    }

    private boolean @Nullable [] readNulls(FieldVector vector) {
        byte[] validity = new byte[Math.ceilDiv(start % Byte.SIZE + count, Byte.SIZE)];
        vector.getValidityBuffer().getBytes(start / Byte.SIZE, validity);
        boolean[] nulls = null;
        for (int index = 0; index < validity.length; index++) {
            for (int bits = ~validity[index] & 0xFF; bits != 0; bits &= bits - 1) {
                int row = index * Byte.SIZE + Integer.numberOfTrailingZeros(bits) - start % Byte.SIZE;
                if (row >= 0 && row < count) {
                    nulls = nulls == null ? new boolean[count] : nulls;
                    nulls[row] = true;
                }
            }
        }
        return nulls;
    }

    private long[] readLongs(FieldVector vector, int wordsPerRow) {
        long[] words = new long[count * wordsPerRow];
        sliceBuffer(vector.getDataBuffer(), wordsPerRow * Long.BYTES, count)
                .asLongBuffer()
                .get(words);
        return words;
    }

    private int[] readInts(ArrowBuf buffer, int valueCount) {
        int[] values = new int[valueCount];
        sliceBuffer(buffer, Integer.BYTES, valueCount).asIntBuffer().get(values);
        return values;
    }

    private ByteBuffer sliceBuffer(ArrowBuf buffer, int valueBytes, int valueCount) {
        long offset = (long) start * valueBytes;
        Objects.checkFromIndexSize(offset, (long) valueCount * valueBytes, buffer.capacity());
        return buffer.nioBuffer(offset, valueCount * valueBytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
