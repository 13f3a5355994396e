package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.PackedLongs;
import com.sonmar.common.codec.Varints;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** The non-null values of a decompressed page, which are decoded from its bytes on demand. Thread-safe. */
@FunctionalInterface
interface PageValues {
    /** A vector refers to a larger dictionary only if that is smaller than copies of its values. */
    int MAX_SHARED_DICTIONARY_BYTES = 32 << 10;

    /**
     * Returns a physical vector of {@code count} values, with {@code nulls} as its flags.
     *
     * @param first a multiple of {@link IntegerEncodings#MINIBLOCK_SIZE}
     * @param indexes relative to {@code first}, and not descending; null for consecutive values
     */
    Vector decodeValues(int first, int @Nullable [] indexes, int count, boolean @Nullable [] nulls, ArrayPool pool);

    /** Opens the PLAIN values at the position of {@code page}. */
    static PageValues openPlain(SchemaElement column, ByteBuffer page, int valueCount) {
        Type type = requireNonNull(column.getType());
        int start = page.position();
        return switch (type) {
            case BOOLEAN ->
                (first, indexes, count, nulls, pool) -> new LongVector(
                        openPacked(page, start, 1, first, valueCount).readLongs(indexes, count, pool), nulls, count);
            case INT32, INT64 ->
                (first, indexes, count, nulls, pool) -> {
                    long[] values = pool.takeLongs(count);
                    for (int i = 0; i < count; i++) {
                        int index = getIndex(first, indexes, i);
                        values[i] = type == Type.INT32
                                ? page.getInt(start + index * Integer.BYTES)
                                : page.getLong(start + index * Long.BYTES);
                    }
                    return new LongVector(values, nulls, count);
                };
            case FLOAT, DOUBLE ->
                (first, indexes, count, nulls, _) -> {
                    double[] values = new double[count];
                    for (int i = 0; i < count; i++) {
                        int index = getIndex(first, indexes, i);
                        values[i] = type == Type.FLOAT
                                ? page.getFloat(start + index * Float.BYTES)
                                : page.getDouble(start + index * Double.BYTES);
                    }
                    return new DoubleVector(values, nulls, count);
                };
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> openStrings(column, page, valueCount);
            case INT96 -> throw SqlState.DATA_CORRUPTED.toException("unexpected physical type %s", type);
        };
    }

    /** Opens the one bit-packed run of indexes into {@code dictionary} at the position of {@code page}. */
    static PageValues openIndexes(Vector dictionary, ByteBuffer page, int valueCount) {
        int bitWidth = page.get();
        int start = skipRunHeader(page, valueCount);
        if (dictionary instanceof BytesVector strings) {
            return (first, indexes, count, nulls, pool) -> {
                int[] entries =
                        openPacked(page, start, bitWidth, first, valueCount).readInts(indexes, count, pool);
                DictionaryVector shared = new DictionaryVector(strings, entries, nulls, count);
                if (strings.getSizeInBytes() <= MAX_SHARED_DICTIONARY_BYTES
                        || strings.getSizeInBytes() <= shared.getFlatSizeInBytes()) {
                    return shared;
                }
                BytesVector copies = strings.select(entries, count);
                return new BytesVector(copies.data(), copies.offsets(), nulls, count);
            };
        }
        long[] entries = ((LongVector) dictionary).values();
        return (first, indexes, count, nulls, pool) -> {
            long[] values = openPacked(page, start, bitWidth, first, valueCount).readLongs(indexes, count, pool);
            for (int i = 0; i < count; i++) {
                values[i] = entries[(int) values[i]];
            }
            return new LongVector(values, nulls, count);
        };
    }

    /** Reads the header of a bit-packed run of {@code valueCount} values, and returns the offset of their bits. */
    static int skipRunHeader(ByteBuffer page, int valueCount) {
        long header = Varints.readUnsigned(page);
        if (header != IntegerEncodings.getPackedRunHeader(valueCount)) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "run header %d is not that of %d bit-packed values", header, valueCount);
        }
        return page.position();
    }

    private static PageValues openStrings(SchemaElement column, ByteBuffer page, int valueCount) {
        int prefixBytes = column.getType() == Type.BYTE_ARRAY ? Integer.BYTES : 0;
        int[] starts = new int[valueCount + 1];
        starts[0] = page.position();
        for (int index = 0; index < valueCount; index++) {
            int length = prefixBytes == 0 ? column.getType_length() : page.getInt(starts[index]);
            starts[index + 1] = starts[index] + prefixBytes + length;
        }
        byte[] bytes = page.array();
        return (first, indexes, count, nulls, _) -> {
            int[] offsets = new int[count + 1];
            for (int i = 0; i < count; i++) {
                int index = getIndex(first, indexes, i);
                offsets[i + 1] =
                        offsets[i] + (nulls != null && nulls[i] ? 0 : starts[index + 1] - starts[index] - prefixBytes);
            }
            byte[] data = new byte[offsets[count]];
            for (int i = 0; i < count; i++) {
                int start = starts[getIndex(first, indexes, i)] + prefixBytes;
                System.arraycopy(bytes, start, data, offsets[i], offsets[i + 1] - offsets[i]);
            }
            return new BytesVector(data, offsets, nulls, count);
        };
    }

    private static PackedLongs openPacked(ByteBuffer page, int start, int bitWidth, int first, int valueCount) {
        return new PackedLongs(page, start + first / Byte.SIZE * bitWidth, valueCount - first, bitWidth);
    }

    private static int getIndex(int first, int @Nullable [] indexes, int position) {
        return first + (indexes == null ? position : indexes[position]);
    }
}
