package com.sonmar.common.codec;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Suppliers;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.ObjectVector.Decimals;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes one column: bit-packed integers, dictionaries, and Zstandard for the remaining text. */
public final class VectorCodec {
    static final int LONGS = 0;
    static final int DOUBLES = 1;
    static final int BYTES = 2;
    static final int DICTIONARY = 3;
    static final int OBJECTS = 4;

    // These two occur only in the transient layout.
    private static final int UNCOMPRESSED_BYTES = 5;
    private static final int DECIMALS = 6;

    private static final int MIN_COMPRESSED_SIZE = 2048;
    private static final int COMPRESSION_LEVEL = 1;

    /** A dictionary this small is written as it is, with any unused entries. */
    private static final int MIN_ROWS_PER_DICTIONARY_BYTE = 16;

    private VectorCodec() {}

    public enum Layout {
        /** Equal values give equal bytes, and text is compressed. */
        CANONICAL,
        /** For caches, messages and temporary files: text is not compressed, and unscaled decimals stay so. */
        TRANSIENT
    }

    public static void write(Vector vector, Layout layout, ByteSink sink) {
        int size = vector.size();
        writeNulls(vector, sink);
        switch (vector) {
            case LongVector longs -> {
                sink.putByte(LONGS);
                PackedLongs.write(longs.values(), longs.nulls(), size, sink);
            }
            case DoubleVector doubles -> {
                sink.putByte(DOUBLES);
                PackedLongs.write(toBits(doubles), doubles.nulls(), size, sink);
            }
            case BinaryVector binary -> SharedArrays.borrowPool(pool -> writeBinary(binary, layout, sink, pool));
            case ObjectVector objects
            when layout == Layout.TRANSIENT
                    && ObjectVector.getDecimals(objects) instanceof Decimals(LongVector unscaled, int scale) -> {
                sink.putByte(DECIMALS);
                sink.putInt(scale);
                PackedLongs.write(unscaled.values(), unscaled.nulls(), size, sink);
            }
            case ObjectVector objects -> {
                sink.putByte(OBJECTS);
                for (int row = 0; row < size; row++) {
                    BoxedValueCodec.write(objects.getObject(row), sink);
                }
            }
        }
    }

    /** Returns the column at the position of {@code buffer}, which is little-endian, and moves that past it. */
    static EncodedColumn openColumn(ByteBuffer buffer, int size) {
        byte[] nullBits = ByteSink.readBytes(buffer);
        int encoding = buffer.get();
        return switch (encoding) {
            case LONGS -> {
                PackedLongs values = new PackedLongs(buffer, size);
                yield (rows, count, pool) -> new LongVector(
                        values.readLongs(rows, count, pool), readNulls(nullBits, rows, count, pool), count);
            }
            case DECIMALS -> {
                int scale = buffer.getInt();
                PackedLongs unscaled = new PackedLongs(buffer, size);
                yield (rows, count, pool) -> new LongVector(
                                unscaled.readLongs(rows, count, pool), readNulls(nullBits, rows, count, pool), count)
                        .toWideNumeric(scale);
            }
            case DOUBLES -> {
                PackedLongs bits = new PackedLongs(buffer, size);
                yield (rows, count, pool) -> new DoubleVector(
                        toDoubles(bits.readLongs(rows, count, pool), count, pool),
                        readNulls(nullBits, rows, count, pool),
                        count);
            }
            case BYTES -> openCompressedBytes(buffer, nullBits, size);
            case UNCOMPRESSED_BYTES -> openUncompressedBytes(buffer, nullBits, size);
            case DICTIONARY -> {
                BytesVector dictionary = readPlainBytes(buffer, null, buffer.getInt());
                PackedLongs indexes = new PackedLongs(buffer, size);
                yield (rows, count, pool) -> new DictionaryVector(
                        dictionary, indexes.readInts(rows, count, pool), readNulls(nullBits, rows, count, pool), count);
            }
            case OBJECTS -> {
                Object[] values = new Object[size];
                for (int row = 0; row < size; row++) {
                    Object value = BoxedValueCodec.read(buffer);
                    if (value != null) {
                        values[row] = value;
                    }
                }
                yield EncodedColumn.of(
                        new ObjectVector(values, readNulls(nullBits, null, size, ArrayPool.createAllocating()), size));
            }
            default -> throw SqlState.DATA_CORRUPTED.toException("unknown column encoding %d", encoding);
        };
    }

    static long[] toBits(DoubleVector doubles) {
        long[] bits = new long[doubles.size()];
        Arrays.setAll(bits, row -> Double.doubleToLongBits(doubles.values()[row]));
        return bits;
    }

    static double[] toDoubles(long[] bits, int count, ArrayPool pool) {
        double[] values = pool.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            values[i] = Double.longBitsToDouble(bits[i]);
        }
        return values;
    }

    private static EncodedColumn openCompressedBytes(ByteBuffer buffer, byte[] nullBits, int size) {
        ByteBuffer column = buffer.duplicate().order(buffer.order());
        var _ = new PackedLongs(buffer, size);
        int length = buffer.getInt();
        buffer.position(buffer.position() + length);
        Supplier<EncodedColumn> decompressed = Suppliers.memoize(() -> EncodedColumn.of(
                readPlainBytes(column, readNulls(nullBits, null, size, ArrayPool.createAllocating()), size)));
        return (rows, count, pool) -> decompressed.get().decodeRows(rows, count, pool);
    }

    private static EncodedColumn openUncompressedBytes(ByteBuffer buffer, byte[] nullBits, int size) {
        PackedLongs packedOffsets = new PackedLongs(buffer, size + 1);
        int length = buffer.getInt();
        int start = buffer.position();
        buffer.position(start + length);
        return (rows, count, pool) -> {
            int[] offsets = packedOffsets.readInts(null, size + 1, pool);
            if (rows == null) {
                byte[] data = new byte[length];
                buffer.get(start, data);
                return new BytesVector(data, offsets, readNulls(nullBits, null, size, pool), size);
            }
            int[] selectedOffsets = new int[count + 1];
            for (int i = 0; i < count; i++) {
                selectedOffsets[i + 1] = selectedOffsets[i] + offsets[rows[i] + 1] - offsets[rows[i]];
            }
            byte[] data = new byte[selectedOffsets[count]];
            for (int i = 0; i < count; i++) {
                buffer.get(
                        start + offsets[rows[i]],
                        data,
                        selectedOffsets[i],
                        selectedOffsets[i + 1] - selectedOffsets[i]);
            }
            return new BytesVector(data, selectedOffsets, readNulls(nullBits, rows, count, pool), count);
        };
    }

    private static void writeNulls(Vector vector, ByteSink sink) {
        sink.putBytes(packNulls(vector));
    }

    static byte[] packNulls(Vector vector) {
        BitSet bits = new BitSet();
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && row < vector.size(); row++) {
            if (nulls[row]) {
                bits.set(row);
            }
        }
        return bits.toByteArray();
    }

    /** {@code bits} omits its trailing zero bytes. */
    static boolean @Nullable [] readNulls(byte[] bits, int @Nullable [] rows, int count, ArrayPool pool) {
        if (bits.length == 0) {
            return null;
        }
        boolean[] nulls = pool.takeFlags(count);
        if (rows == null) {
            SimdKernels.unpackFlags(bits, nulls, Math.min(count, bits.length * Byte.SIZE));
            return nulls;
        }
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            nulls[i] = row >>> 3 < bits.length && (bits[row >>> 3] >>> (row & 7) & 1) != 0;
        }
        return nulls;
    }

    /** Writes a column in the transient layout from its rows' {@code indexes} into the nonempty {@code dictionary}. */
    public static void writeIndexes(BytesVector dictionary, LongVector indexes, ByteSink sink) {
        writeNulls(indexes, sink);
        writeDictionary(dictionary, indexes, sink);
    }

    private static void writeDictionary(BinaryVector dictionary, LongVector indexes, ByteSink sink) {
        sink.putByte(DICTIONARY);
        sink.putInt(dictionary.size());
        writePlainBytes(dictionary, sink);
        PackedLongs.write(indexes.values(), indexes.nulls(), indexes.size(), sink);
    }

    private static void writeBinary(BinaryVector vector, Layout layout, ByteSink sink, ArrayPool pool) {
        long[] indexes = pool.takeLongs(vector.size());
        if (layout == Layout.TRANSIENT
                && vector instanceof DictionaryVector encoded
                && encoded.dictionary().getSizeInBytes() * MIN_ROWS_PER_DICTIONARY_BYTE <= vector.size()) {
            for (int row = 0; row < vector.size(); row++) {
                indexes[row] = encoded.indexes()[row];
            }
            writeDictionary(encoded.dictionary(), new LongVector(indexes, null, vector.size()), sink);
            return;
        }
        DictionaryEncoder.Encoding encoding =
                layout == Layout.TRANSIENT && vector.size() == 1 ? null : DictionaryEncoder.encode(vector, indexes);
        if (encoding == null && layout == Layout.TRANSIENT) {
            sink.putByte(UNCOMPRESSED_BYTES);
            long[] lengths = getLengths(vector);
            long[] offsets = new long[lengths.length + 1];
            for (int row = 0; row < lengths.length; row++) {
                offsets[row + 1] = offsets[row] + lengths[row];
            }
            PackedLongs.write(offsets, null, offsets.length, sink);
            sink.putBytes(concatenateRows(vector, lengths));
            return;
        }
        if (encoding == null) {
            sink.putByte(BYTES);
            writePlainBytes(vector, sink);
            return;
        }
        writeDictionary(encoding.dictionary(), new LongVector(encoding.indexes(), null, vector.size()), sink);
    }

    private static void writePlainBytes(BinaryVector vector, ByteSink sink) {
        long[] lengths = getLengths(vector);
        PackedLongs.write(lengths, null, lengths.length, sink);
        sink.putBytes(compressRows(vector, lengths));
    }

    static byte[] compressRows(BinaryVector vector, long[] lengths) {
        byte[] data = concatenateRows(vector, lengths);
        return data.length < MIN_COMPRESSED_SIZE ? data : Zstd.compress(data, COMPRESSION_LEVEL);
    }

    static long[] getLengths(BinaryVector vector) {
        long[] lengths = new long[vector.size()];
        for (int row = 0; row < lengths.length; row++) {
            lengths[row] = vector.isNull(row) ? 0 : vector.getEnd(row) - vector.getStart(row);
        }
        return lengths;
    }

    private static byte[] concatenateRows(BinaryVector vector, long[] lengths) {
        if (vector instanceof BytesVector flat && flat.nulls() == null) {
            return Arrays.copyOfRange(flat.data(), flat.offsets()[0], flat.offsets()[flat.size()]);
        }
        ByteBuffer data =
                ByteBuffer.allocate(Math.toIntExact(Arrays.stream(lengths).sum()));
        for (int row = 0; row < lengths.length; row++) {
            data.put(vector.data(), vector.getStart(row), (int) lengths[row]);
        }
        return data.array();
    }

    private static BytesVector readPlainBytes(ByteBuffer buffer, boolean @Nullable [] nulls, int size) {
        PackedLongs lengths = new PackedLongs(buffer, size);
        return decompressRows(lengths, ByteSink.readBytes(buffer), nulls);
    }

    /** {@code data} is a result of {@link #compressRows}. */
    static BytesVector decompressRows(PackedLongs packedLengths, byte[] data, boolean @Nullable [] nulls) {
        int size = packedLengths.getSize();
        long[] lengths = packedLengths.readLongs(null, size, ArrayPool.createAllocating());
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        return new BytesVector(
                offsets[size] < MIN_COMPRESSED_SIZE ? data : Zstd.decompress(data, offsets[size]),
                offsets,
                nulls,
                size);
    }
}
