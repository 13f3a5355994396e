package com.sonmar.archive.parquet;

import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Parquet's encodings of integer sequences: bit packing, the RLE hybrid and DELTA_BINARY_PACKED. */
final class IntegerEncodings {
    static final int MINIBLOCK_SIZE = 256;
    static final int MINIBLOCK_COUNT = 8;
    static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int BLOCKS_PER_SAMPLE = 16;

    private IntegerEncodings() {}

    static int getBitWidth(long maxValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    }

    /** Writes {@code count} copies of a value of at most 8 bits as one run of the hybrid encoding. */
    static void writeRepeatedRun(int value, int count, ByteSink sink) {
        writeVarint((long) count << 1, sink);
        sink.putByte(value);
    }

    /** Writes values as one bit-packed run of the hybrid encoding. */
    static void writePackedRun(long[] values, int count, int bitWidth, ByteSink sink) {
        writeVarint(getPackedRunHeader(count), sink);
        writePacked(values, 0, count, bitWidth, sink);
    }

    static long getPackedRunHeader(int count) {
        return (long) Math.ceilDiv(count, Byte.SIZE) << 1 | 1;
    }

    /** Packs values from the least significant bit, and pads them with zeros to a multiple of 8 values. */
    static void writePacked(long[] values, int start, int end, int bitWidth, ByteSink sink) {
        int byteCount = Math.ceilDiv(end - start, Byte.SIZE) * bitWidth;
        ByteBuffer buffer = sink.reserve(byteCount + Long.BYTES);
        byte[] bytes = buffer.array();
        int index = buffer.position();
        int endIndex = index + byteCount;
        int next = start;
        if (bitWidth <= Byte.SIZE) {
            for (; next + Byte.SIZE <= end; next += Byte.SIZE, index += bitWidth) {
                LONG.set(
                        bytes,
                        index,
                        packFour(values, next, bitWidth) | packFour(values, next + 4, bitWidth) << (4 * bitWidth));
            }
        } else if (bitWidth < Short.SIZE) {
            for (; next + Byte.SIZE <= end; next += Byte.SIZE, index += bitWidth) {
                long high = packFour(values, next + 4, bitWidth);
                LONG.set(bytes, index, packFour(values, next, bitWidth) | high << (4 * bitWidth));
                LONG.set(bytes, index + Long.BYTES, high >>> (Long.SIZE - 4 * bitWidth));
            }
        }
        long word = 0;
        for (int bitCount = 0; next < end; next++) {
            word |= values[next] << bitCount;
            bitCount += bitWidth;
            if (bitCount >= Long.SIZE) {
                LONG.set(bytes, index, word);
                index += Long.BYTES;
                bitCount -= Long.SIZE;
                word = bitCount == 0 ? 0 : values[next] >>> (bitWidth - bitCount);
            }
        }
        for (; index < endIndex; index += Long.BYTES) {
            LONG.set(bytes, index, word);
            word = 0;
        }
        buffer.position(endIndex);
    }

    private static long packFour(long[] values, int start, int bitWidth) {
        return values[start]
                | values[start + 1] << bitWidth
                | (values[start + 2] | values[start + 3] << bitWidth) << (2 * bitWidth);
    }

    /**
     * Writes at least one value as DELTA_BINARY_PACKED.
     *
     * @param valueBits 32 or 64: the width at which differences wrap around
     */
    static void writeDeltas(long[] values, int count, int valueBits, ByteSink sink) {
        writeVarint(BLOCK_SIZE, sink);
        writeVarint(MINIBLOCK_COUNT, sink);
        writeVarint(count, sink);
        writeZigZag(values[0], sink);
        int unusedBits = Long.SIZE - valueBits;
        long[] deltas = new long[BLOCK_SIZE];
        int[] bitWidths = new int[MINIBLOCK_COUNT];
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            int deltaCount = Math.min(BLOCK_SIZE, count - start);
            long minDelta = Long.MAX_VALUE;
            for (int i = 0; i < deltaCount; i++) {
                deltas[i] = (values[start + i] - values[start + i - 1]) << unusedBits >> unusedBits;
                minDelta = Math.min(minDelta, deltas[i]);
            }
            Arrays.fill(deltas, deltaCount, BLOCK_SIZE, minDelta);
            writeZigZag(minDelta, sink);
            for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
                long usedBits = 0;
                for (int i = miniblock * MINIBLOCK_SIZE; i < (miniblock + 1) * MINIBLOCK_SIZE; i++) {
                    deltas[i] -= minDelta;
                    usedBits |= deltas[i];
                }
                bitWidths[miniblock] = getBitWidth(usedBits);
                sink.putByte(bitWidths[miniblock]);
            }
            for (int first = 0; first < deltaCount; first += MINIBLOCK_SIZE) {
                writePacked(deltas, first, first + MINIBLOCK_SIZE, bitWidths[first / MINIBLOCK_SIZE], sink);
            }
        }
    }

    /** Returns about the size of {@link #writeDeltas}, from a few blocks spread over the values. */
    static long estimateDeltaBytes(long[] values, int count, int valueBits) {
        ByteSink sink = new ByteSink(Math.min(count, BLOCK_SIZE) * Long.BYTES);
        int sampleCount = 0;
        for (int start = 0; start < count; start += BLOCK_SIZE * BLOCKS_PER_SAMPLE) {
            long[] sample = Arrays.copyOfRange(values, start, Math.min(count, start + BLOCK_SIZE));
            writeDeltas(sample, sample.length, valueBits, sink);
            sampleCount += sample.length;
        }
        return (long) sink.size() * count / sampleCount;
    }

    private static void writeZigZag(long value, ByteSink sink) {
        writeVarint(value << 1 ^ value >> (Long.SIZE - 1), sink);
    }

    private static void writeVarint(long value, ByteSink sink) {
        Varints.writeUnsigned(sink.reserve(Varints.MAX_BYTES), value);
    }
}
