package com.sonmar.common.batch;

import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The arrays of one thread's decoded vectors. A new array is not in the CPU cache, so filling one costs several times
 * as much as decoding into one that the previous batch used.
 */
public final class ArrayPool {
    /** It has no state, provided that nobody asks for its scratch arrays. */
    static final ArrayPool UNPOOLED = new ArrayPool(0);

    private static final int MAX_RECYCLED_ARRAY_COUNT = 24;

    private final Recycler<long[]> longArrays;
    private final Recycler<int[]> intArrays;
    private final Recycler<double[]> doubleArrays;
    private final Recycler<boolean[]> booleanArrays;
    private byte[] scratchBytes = {};
    private long[] scratchLongs = {};
    private int[] scratchInts = {};
    private double[] scratchDoubles = {};

    private ArrayPool(int maxArrayCount) {
        longArrays = new Recycler<>(long[]::new, maxArrayCount);
        intArrays = new Recycler<>(int[]::new, maxArrayCount);
        doubleArrays = new Recycler<>(double[]::new, maxArrayCount);
        booleanArrays = new Recycler<>(boolean[]::new, maxArrayCount);
    }

    /** Shares the recyclers of {@code allocating}, which have no state. */
    private ArrayPool(ArrayPool allocating) {
        longArrays = allocating.longArrays;
        intArrays = allocating.intArrays;
        doubleArrays = allocating.doubleArrays;
        booleanArrays = allocating.booleanArrays;
    }

    /** Returns a pool for a consumer that keeps no vector beyond the next {@link #releaseArrays}. */
    public static ArrayPool createRecycling() {
        return new ArrayPool(MAX_RECYCLED_ARRAY_COUNT);
    }

    /** Returns a pool that allocates each array that is taken, and reuses only its scratch arrays. */
    public static ArrayPool createAllocating() {
        return new ArrayPool(UNPOOLED);
    }

    /** Returns at least {@code length} elements with arbitrary contents. */
    public long[] takeLongs(int length) {
        return longArrays.takeArray(length);
    }

    /** Returns at least {@code length} elements with arbitrary contents. */
    public int[] takeInts(int length) {
        return intArrays.takeArray(length);
    }

    /** Returns at least {@code length} elements with arbitrary contents. */
    public double[] takeDoubles(int length) {
        return doubleArrays.takeArray(length);
    }

    /** Returns an array whose first {@code length} elements are false. */
    public boolean[] takeFlags(int length) {
        boolean[] flags = booleanArrays.takeArray(length);
        Arrays.fill(flags, 0, length, false);
        return flags;
    }

    public void releaseArrays() {
        // Writes to the shared recyclers would contend for their cache lines.
        if (longArrays != UNPOOLED.longArrays) {
            longArrays.takenCount = 0;
            intArrays.takenCount = 0;
            doubleArrays.takenCount = 0;
            booleanArrays.takenCount = 0;
        }
    }

    /** Frees the scratch arrays if an oversized batch has grown them. */
    void trimScratchArrays() {
        if (Math.max(scratchBytes.length / Long.BYTES, Math.max(scratchLongs.length, scratchInts.length))
                > 2 * Batch.TARGET_ROW_COUNT) {
            scratchBytes = new byte[0];
            scratchLongs = new long[0];
            scratchInts = new int[0];
        }
    }

    /** Returns at least {@code length} elements, which the next call overwrites. */
    public byte[] getScratchBytes(int length) {
        if (scratchBytes.length < length) {
            scratchBytes = new byte[roundLength(length)];
        }
        return scratchBytes;
    }

    /** Returns at least {@code length} elements, which the next call overwrites. */
    public long[] getScratchLongs(int length) {
        if (scratchLongs.length < length) {
            scratchLongs = new long[roundLength(length)];
        }
        return scratchLongs;
    }

    /** Returns at least {@code length} elements, which the next call overwrites. */
    public int[] getScratchInts(int length) {
        if (scratchInts.length < length) {
            scratchInts = new int[roundLength(length)];
        }
        return scratchInts;
    }

    /** Returns at least {@code length} elements, which the next call overwrites. */
    public double[] getScratchDoubles(int length) {
        if (scratchDoubles.length < length) {
            scratchDoubles = new double[roundLength(length)];
        }
        return scratchDoubles;
    }

    private static int roundLength(int length) {
        return IntMath.ceilingPowerOfTwo(Math.max(1, length));
    }

    /** The arrays of one element type. */
    private static final class Recycler<T> {
        private final IntFunction<T> allocator;
        private final List<T> arrays = new ArrayList<>();
        private final int[] lengths;
        private int takenCount;

        Recycler(IntFunction<T> allocator, int maxArrayCount) {
            this.allocator = allocator;
            lengths = new int[maxArrayCount];
        }

        T takeArray(int length) {
            if (takenCount == lengths.length || length > Batch.TARGET_ROW_COUNT) {
                return allocator.apply(length);
            }
            if (takenCount == arrays.size()) {
                arrays.add(allocator.apply(0));
            }
            if (lengths[takenCount] < length) {
                arrays.set(takenCount, allocator.apply(roundLength(length)));
                lengths[takenCount] = roundLength(length);
            }
            return arrays.get(takenCount++);
        }
    }
}
