package com.sonmar.common.codec;

import com.github.luben.zstd.Zstd;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Encodes one column: bit-packed integers, dictionaries, and Zstandard for the remaining text. */
public final class VectorCodec {
    private static final int LONGS = 0;
    private static final int DOUBLES = 1;
    private static final int BYTES = 2;
    private static final int DICTIONARY = 3;
    private static final int OBJECTS = 4;
    private static final int MIN_COMPRESSED_SIZE = 2048;
    private static final int COMPRESSION_LEVEL = 1;

    private VectorCodec() {}

    public static byte[] encode(Vector vector) {
        ByteSink sink = new ByteSink(64 + vector.size() * 4);
        write(vector, sink);
        return sink.toBytes();
    }

    public static Vector decode(byte[] bytes, int rowCount) {
        return read(ByteSink.wrap(bytes), rowCount);
    }

    static void write(Vector vector, ByteSink sink) {
        int size = vector.size();
        writeNulls(vector, sink);
        switch (vector) {
            case LongVector longs -> {
                sink.putByte(LONGS);
                PackedLongs.write(longs.values(), longs.nulls(), size, sink);
            }
            case DoubleVector doubles -> {
                sink.putByte(DOUBLES);
                long[] bits = new long[size];
                Arrays.setAll(bits, row -> Double.doubleToLongBits(doubles.values()[row]));
                PackedLongs.write(bits, doubles.nulls(), size, sink);
            }
            case BinaryVector binary -> writeBinary(binary, sink);
            case ObjectVector objects -> {
                sink.putByte(OBJECTS);
                for (int row = 0; row < size; row++) {
                    BoxedValueCodec.write(objects.getObject(row), sink);
                }
            }
        }
    }

    static Vector read(ByteBuffer buffer, int size) {
        boolean[] nulls = readNulls(buffer, size);
        int encoding = buffer.get();
        return switch (encoding) {
            case LONGS -> new LongVector(PackedLongs.read(buffer, size), nulls, size);
            case DOUBLES -> {
                long[] bits = PackedLongs.read(buffer, size);
                double[] values = new double[size];
                Arrays.setAll(values, row -> Double.longBitsToDouble(bits[row]));
                yield new DoubleVector(values, nulls, size);
            }
            case BYTES -> readPlainBytes(buffer, nulls, size);
            case DICTIONARY ->
                new DictionaryVector(
                        readPlainBytes(buffer, null, buffer.getInt()), PackedLongs.readInts(buffer, size), nulls, size);
            case OBJECTS -> {
                Object[] values = new Object[size];
                for (int row = 0; row < size; row++) {
                    Object value = BoxedValueCodec.read(buffer);
                    if (value != null) {
                        values[row] = value;
                    }
                }
                yield new ObjectVector(values, nulls, size);
            }
            default -> throw SqlState.DATA_CORRUPTED.toException("unknown column encoding %d", encoding);
        };
    }

    private static void writeNulls(Vector vector, ByteSink sink) {
        BitSet bits = new BitSet();
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && row < vector.size(); row++) {
            if (nulls[row]) {
                bits.set(row);
            }
        }
        sink.putBytes(bits.toByteArray());
    }

    private static boolean @Nullable [] readNulls(ByteBuffer buffer, int size) {
        byte[] bits = ByteSink.readBytes(buffer);
        if (bits.length == 0) {
            return null;
        }
        boolean[] nulls = new boolean[size];
        for (int row = Math.min(size, bits.length * Byte.SIZE) - 1; row >= 0; row--) {
            nulls[row] = (bits[row >>> 3] >>> (row & 7) & 1) != 0;
        }
        return nulls;
    }

    private static void writeBinary(BinaryVector vector, ByteSink sink) {
        DictionaryEncoder.Encoding encoding = DictionaryEncoder.encode(vector);
        if (encoding == null) {
            sink.putByte(BYTES);
            writePlainBytes(vector, sink);
            return;
        }
        sink.putByte(DICTIONARY);
        sink.putInt(encoding.dictionary().size());
        writePlainBytes(encoding.dictionary(), sink);
        PackedLongs.write(encoding.indexes(), null, vector.size(), sink);
    }

    private static void writePlainBytes(BinaryVector vector, ByteSink sink) {
        long[] lengths = new long[vector.size()];
        long totalLength = 0;
        for (int row = 0; row < lengths.length; row++) {
            lengths[row] = vector.isNull(row) ? 0 : vector.getEnd(row) - vector.getStart(row);
            totalLength += lengths[row];
        }
        PackedLongs.write(lengths, null, lengths.length, sink);
        ByteBuffer data = ByteBuffer.allocate(Math.toIntExact(totalLength));
        for (int row = 0; row < lengths.length; row++) {
            data.put(vector.data(), vector.getStart(row), (int) lengths[row]);
        }
        sink.putBytes(
                totalLength < MIN_COMPRESSED_SIZE ? data.array() : Zstd.compress(data.array(), COMPRESSION_LEVEL));
    }

    private static BytesVector readPlainBytes(ByteBuffer buffer, boolean @Nullable [] nulls, int size) {
        long[] lengths = PackedLongs.read(buffer, size);
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        byte[] data = ByteSink.readBytes(buffer);
        return new BytesVector(
                offsets[size] < MIN_COMPRESSED_SIZE ? data : Zstd.decompress(data, offsets[size]),
                offsets,
                nulls,
                size);
    }
}
