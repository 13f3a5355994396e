package com.sonmar.common.codec;

import com.google.common.base.Suppliers;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** Encodes a column like {@link VectorCodec.Layout#CANONICAL}, with varints for lengths and {@link CompactLongs} for integers. */
final class CompactVectorCodec {
    private static final int NULLS_FLAG = 0x40;
    private static final byte[] NO_NULLS = {};

    private CompactVectorCodec() {}

    static void writeColumn(Vector vector, ByteSink sink) {
        switch (vector) {
            case LongVector longs -> {
                writeHeader(VectorCodec.LONGS, vector, sink);
                CompactLongs.writeLongs(longs.values(), longs.nulls(), vector.size(), sink);
            }
            case DoubleVector doubles -> {
                writeHeader(VectorCodec.DOUBLES, vector, sink);
                CompactLongs.writeLongs(VectorCodec.toBits(doubles), doubles.nulls(), vector.size(), sink);
            }
            case BinaryVector binary -> SharedArrays.borrowPool(pool -> writeBinary(binary, sink, pool));
            case ObjectVector _ -> {
                sink.putByte(VectorCodec.OBJECTS);
                VectorCodec.write(vector, VectorCodec.Layout.CANONICAL, sink);
            }
        }
    }

    private static void writeHeader(int encoding, Vector vector, ByteSink sink) {
        byte[] nullBits = vector.nulls() == null ? NO_NULLS : VectorCodec.packNulls(vector);
        if (nullBits.length == 0) {
            sink.putByte(encoding);
        } else {
            sink.putByte(encoding | NULLS_FLAG);
            writeBytes(nullBits, sink);
        }
    }

    private static void writeBinary(BinaryVector vector, ByteSink sink, ArrayPool pool) {
        DictionaryEncoder.Encoding encoding = DictionaryEncoder.encode(vector, pool.takeLongs(vector.size()));
        if (encoding == null) {
            writeHeader(VectorCodec.BYTES, vector, sink);
            writeStrings(vector, sink);
            return;
        }
        writeHeader(VectorCodec.DICTIONARY, vector, sink);
        sink.putVarint(encoding.dictionary().size());
        writeStrings(encoding.dictionary(), sink);
        CompactLongs.writePacked(encoding.indexes(), vector.size(), sink);
    }

    private static void writeStrings(BinaryVector vector, ByteSink sink) {
        long[] lengths = VectorCodec.getLengths(vector);
        CompactLongs.writePacked(lengths, lengths.length, sink);
        writeBytes(VectorCodec.compressRows(vector, lengths), sink);
    }

    private static void writeBytes(byte[] bytes, ByteSink sink) {
        sink.putVarint(bytes.length);
        sink.reserve(bytes.length).put(bytes);
    }

    /** Returns the column at the position of {@code buffer}, which is little-endian, and moves that past it. 8 more bytes follow. */
    static EncodedColumn openColumn(ByteBuffer buffer, int size) {
        int tag = buffer.get();
        byte[] nullBits = (tag & NULLS_FLAG) == 0 ? NO_NULLS : readBytes(buffer);
        return switch (tag & ~NULLS_FLAG) {
            case VectorCodec.LONGS -> {
                CompactLongs.Reader values = CompactLongs.openLongs(buffer, size);
                yield (rows, count, pool) -> new LongVector(
                        values.readLongs(rows, count, pool), VectorCodec.readNulls(nullBits, rows, count, pool), count);
            }
            case VectorCodec.DOUBLES -> {
                CompactLongs.Reader bits = CompactLongs.openLongs(buffer, size);
                yield (rows, count, pool) -> new DoubleVector(
                        VectorCodec.toDoubles(bits.readLongs(rows, count, pool), count, pool),
                        VectorCodec.readNulls(nullBits, rows, count, pool),
                        count);
            }
            case VectorCodec.BYTES -> openStrings(buffer, nullBits, size);
            case VectorCodec.DICTIONARY -> {
                PackedLongs lengths = CompactLongs.openPacked(buffer, readLength(buffer));
                BytesVector dictionary = VectorCodec.decompressRows(lengths, readBytes(buffer), null);
                PackedLongs indexes = CompactLongs.openPacked(buffer, size);
                yield (rows, count, pool) -> new DictionaryVector(
                        dictionary,
                        indexes.readInts(rows, count, pool),
                        VectorCodec.readNulls(nullBits, rows, count, pool),
                        count);
            }
            case VectorCodec.OBJECTS -> VectorCodec.openColumn(buffer, size);
            default -> throw SqlState.DATA_CORRUPTED.toException("unknown compact column tag %d", tag);
        };
    }

    private static EncodedColumn openStrings(ByteBuffer buffer, byte[] nullBits, int size) {
        PackedLongs lengths = CompactLongs.openPacked(buffer, size);
        int byteCount = readLength(buffer);
        int start = buffer.position();
        buffer.position(start + byteCount);
        Supplier<EncodedColumn> decompressed = Suppliers.memoize(() -> {
            byte[] data = new byte[byteCount];
            buffer.get(start, data);
            return EncodedColumn.of(VectorCodec.decompressRows(
                    lengths, data, VectorCodec.readNulls(nullBits, null, size, ArrayPool.createAllocating())));
        });
        return (rows, count, pool) -> decompressed.get().decodeRows(rows, count, pool);
    }

    private static byte[] readBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[readLength(buffer)];
        buffer.get(bytes);
        return bytes;
    }

    static int readLength(ByteBuffer buffer) {
        return Math.toIntExact(Varints.readUnsigned(buffer));
    }
}
