package com.sonmar.common.codec;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.SimdPacking;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Writes {@link PackedLongs} from ints or bytes, several at a time. Each method writes at least one value, and returns their range. */
public final class NarrowPacker {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private NarrowPacker() {}

    /** Writes {@code origin} plus each of the {@code count} {@code distances} from {@code start} on. They differ by less than 2^31. */
    public static LongSummary writeInts(long origin, int[] distances, int start, int count, ByteSink sink) {
        LongSummary range = SimdPacking.summarizeInts(distances, start, count);
        int width = computeWidth(range);
        int offset = reserveValues(origin + range.min(), width, count, sink);
        if (width > 0) {
            byte[] bytes = sink.reserve(SimdPacking.MAX_EXCESS_BYTE_COUNT).array();
            int min = (int) range.min();
            int packedCount = width < Byte.SIZE
                    ? packOctets(distances, start, count, min, width, bytes, offset)
                    : SimdPacking.packInts(distances, start, count, min, width, bytes, offset);
            packRemainder(
                    distances,
                    start + packedCount,
                    start + count,
                    min,
                    width,
                    bytes,
                    offset + packedCount / Byte.SIZE * width);
        }
        return new LongSummary(origin + range.min(), origin + range.max(), false);
    }

    /** Writes the {@code count} {@code values} from {@code start} on. None is negative, and 7 further elements follow them. */
    public static LongSummary writeBytes(byte[] values, int start, int count, ByteSink sink) {
        LongSummary range = SimdPacking.summarizeBytes(values, start, count);
        int width = computeWidth(range);
        int offset = reserveValues(range.min(), width, count, sink);
        if (width > 0) {
            packBytes(
                    values,
                    start,
                    start + count,
                    range.min(),
                    width,
                    sink.reserve(0).array(),
                    offset);
        }
        return range;
    }

    private static int computeWidth(LongSummary range) {
        return Long.SIZE - Long.numberOfLeadingZeros(range.max() - range.min());
    }

    /** Writes the header, and returns the offset of the values. */
    private static int reserveValues(long base, int width, int count, ByteSink sink) {
        int byteCount = PackedLongs.getByteCount(count, width);
        ByteBuffer buffer =
                sink.reserve(Long.BYTES + 1 + byteCount).putLong(base).put((byte) width);
        int offset = buffer.position();
        buffer.position(offset + byteCount);
        return offset;
    }

    /** Like {@link SimdPacking#packInts}, for values of which 8 fit a word. */
    private static int packOctets(
            int[] values, int start, int count, int min, int width, byte[] bytes, int firstOffset) {
        int packedCount = count & -Byte.SIZE;
        int offset = firstOffset;
        for (int i = start; i < start + packedCount; i += Byte.SIZE) {
            long word = 0;
            for (int lane = Byte.SIZE - 1; lane >= 0; lane--) {
                word = word << width | (values[i + lane] - min);
            }
            LONG.set(bytes, offset, word);
            offset += width;
        }
        return packedCount;
    }

    private static void packRemainder(
            int[] values, int start, int end, int min, int width, byte[] bytes, int firstOffset) {
        int offset = firstOffset;
        long word = 0;
        int bitCount = 0;
        for (int i = start; i < end; i++) {
            word |= (long) (values[i] - min) << bitCount;
            LONG.set(bytes, offset, word);
            bitCount += width;
            offset += bitCount >>> 3;
            word >>>= bitCount & -Byte.SIZE;
            bitCount &= 7;
        }
    }

    /** Joins the 8 values of a word pairwise, three times. */
    private static void packBytes(
            byte[] values, int start, int end, long min, int width, byte[] bytes, int firstOffset) {
        long minimums = min * 0x0101010101010101L;
        // The elements after the last value are arbitrary.
        long masks = ((1L << width) - 1) * 0x0101010101010101L;
        int offset = firstOffset;
        for (int i = start; i < end; i += Byte.SIZE) {
            long word = ((long) LONG.get(values, i) - minimums) & masks;
            word = (word & 0x00FF00FF00FF00FFL) | (word & 0xFF00FF00FF00FF00L) >>> (Byte.SIZE - width);
            word = (word & 0x0000FFFF0000FFFFL) | (word & 0xFFFF0000FFFF0000L) >>> (Short.SIZE - 2 * width);
            word = (word & 0x00000000FFFFFFFFL) | (word & 0xFFFFFFFF00000000L) >>> (Integer.SIZE - 4 * width);
            LONG.set(bytes, offset, word);
            offset += width;
        }
    }
}
