package com.sonmar.incremental.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Integers as differences from their minimum, in the fewest whole bytes that hold the largest. */
final class PackedIntegers {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] data;
    private final long minimum;
    private final int width;
    private final long mask;

    PackedIntegers(long[] values, int count) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        minimum = min;
        width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
        mask = width == Long.BYTES ? -1 : (1L << width * Byte.SIZE) - 1;
        // Every access takes 8 bytes, so each write overwrites the excess of the previous one.
        data = new byte[Math.multiplyExact(count, width) + Long.BYTES];
        for (int index = 0; index < count; index++) {
            LONGS.set(data, index * width, values[index] - min);
        }
    }

    long getValue(int index) {
        return minimum + ((long) LONGS.get(data, index * width) & mask);
    }

    long getSizeInBytes() {
        return data.length;
    }
}
