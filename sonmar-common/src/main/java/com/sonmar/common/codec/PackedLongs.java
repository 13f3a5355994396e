package com.sonmar.common.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Frame-of-reference bit packing: the minimum, the bit width, then each value's difference from the minimum. */
final class PackedLongs {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** The widest value that one unaligned 64-bit load holds at every bit offset. */
    private static final int MAX_PACKED_WIDTH = 56;

    private PackedLongs() {}

    /** Writes {@code count} values. Rows flagged in {@code nulls} do not widen the frame. */
    static void write(long[] values, boolean @Nullable [] nulls, int count, ByteSink sink) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            if (nulls == null || !nulls[i]) {
                min = Math.min(min, values[i]);
                max = Math.max(max, values[i]);
            }
        }
        if (min > max) {
            min = 0;
            max = 0;
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        if (width > MAX_PACKED_WIDTH) {
            width = Long.SIZE;
        }
        int byteCount = getByteCount(count, width);
        ByteBuffer buffer =
                sink.reserve(Long.BYTES + 1 + byteCount).putLong(min).put((byte) width);
        byte[] bytes = buffer.array();
        int index = buffer.position();
        buffer.position(index + byteCount);
        if (width == 0) {
            return;
        }
        long word = 0;
        int bitCount = 0;
        for (int i = 0; i < count; i++) {
            long difference = nulls != null && nulls[i] ? 0 : values[i] - min;
            word |= difference << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                LONG.set(bytes, index, word);
                index += Long.BYTES;
                bitCount -= Long.SIZE;
                word = bitCount == 0 ? 0 : difference >>> (width - bitCount);
            }
        }
        LONG.set(bytes, index, word);
    }

    static long[] read(ByteBuffer buffer, int count) {
        long min = buffer.getLong();
        int width = buffer.get();
        byte[] bytes = buffer.array();
        int start = buffer.position();
        buffer.position(start + getByteCount(count, width));
        long[] values = new long[count];
        if (width == 0) {
            Arrays.fill(values, min);
            return values;
        }
        long mask = -1L >>> (Long.SIZE - width);
        long bit = 0;
        for (int i = 0; i < count; i++) {
            values[i] = min + ((long) LONG.get(bytes, start + (int) (bit >>> 3)) >>> (bit & 7) & mask);
            bit += width;
        }
        return values;
    }

    static int[] readInts(ByteBuffer buffer, int count) {
        long[] longs = read(buffer, count);
        int[] values = new int[count];
        for (int i = 0; i < count; i++) {
            values[i] = (int) longs[i];
        }
        return values;
    }

    /** Includes the padding that lets the last value be read with a 64-bit load. */
    private static int getByteCount(int count, int width) {
        return width == 0 ? 0 : Math.toIntExact((long) count * width / Byte.SIZE + Long.BYTES);
    }
}
