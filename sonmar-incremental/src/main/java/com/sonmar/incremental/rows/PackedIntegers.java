package com.sonmar.incremental.rows;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Integers as differences from their minimum, in the fewest whole bytes that hold the largest. */
final class PackedIntegers {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] data;
    private final long minimum;
    private final int width;
    private final long mask;

    PackedIntegers(long[] values, int count) {
        LongSummary summary = LongSummary.of(new LongVector(values, null, count));
        long min = summary.min();
        minimum = min;
        width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(summary.max() - min), Byte.SIZE);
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

    /** Copies {@code count} values from {@code start} on, or those at that range of {@code rows}. */
    void copyLongs(int @Nullable [] rows, int start, int count, long[] target, int offset) {
        if (width == 0) {
            Arrays.fill(target, offset, offset + count, minimum);
        } else if (rows == null && offset == 0) {
            SimdKernels.unpackLongs(data, start * width, width * Byte.SIZE, minimum, target, count);
        } else {
            for (int index = 0; index < count; index++) {
                target[offset + index] = getValue(rows == null ? start + index : rows[start + index]);
            }
        }
    }

    /** Like {@link #copyLongs}, for values that fit an int. */
    void copyInts(int @Nullable [] rows, int start, int count, int[] target) {
        if (rows == null && width > 0) {
            SimdKernels.unpackInts(data, start * width, width * Byte.SIZE, (int) minimum, target, count);
        } else {
            for (int index = 0; index < count; index++) {
                target[index] = (int) getValue(rows == null ? 0 : rows[start + index]);
            }
        }
    }

    long getSizeInBytes() {
        return data.length;
    }
}
