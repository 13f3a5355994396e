package com.sonmar.common.batch;

import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays of one thread's decoded vectors. A new array is not in the CPU cache, so filling one costs several times
 * as much as decoding into one that the previous batch used.
 */
public final class ArrayPool {
    private final boolean isRecycling;
    private final List<long[]> longArrays = new ArrayList<>();
    private final List<int[]> intArrays = new ArrayList<>();
    private int takenLongCount;
    private int takenIntCount;
    private byte[] scratchBytes = {};
    private long[] scratchLongs = {};
    private int[] scratchInts = {};

    private ArrayPool(boolean isRecycling) {
        this.isRecycling = isRecycling;
    }

    /** Returns a pool for a consumer that keeps no vector beyond the next {@link #releaseArrays}. */
    public static ArrayPool createRecycling() {
        return new ArrayPool(true);
    }

    /** Returns a pool that allocates each array that is taken, and reuses only its scratch arrays. */
    public static ArrayPool createAllocating() {
        return new ArrayPool(false);
    }

    /** Returns at least {@code length} elements with arbitrary contents. */
    public long[] takeLongs(int length) {
        if (!isRecycling || length > Batch.TARGET_ROW_COUNT) {
            return new long[length];
        }
        if (takenLongCount == longArrays.size()) {
            longArrays.add(new long[roundLength(length)]);
        } else if (longArrays.get(takenLongCount).length < length) {
            longArrays.set(takenLongCount, new long[roundLength(length)]);
        }
        return longArrays.get(takenLongCount++);
    }

    /** Returns at least {@code length} elements with arbitrary contents. */
    public int[] takeInts(int length) {
        if (!isRecycling || length > Batch.TARGET_ROW_COUNT) {
            return new int[length];
        }
        if (takenIntCount == intArrays.size()) {
            intArrays.add(new int[roundLength(length)]);
        } else if (intArrays.get(takenIntCount).length < length) {
            intArrays.set(takenIntCount, new int[roundLength(length)]);
        }
        return intArrays.get(takenIntCount++);
    }

    public void releaseArrays() {
        takenLongCount = 0;
        takenIntCount = 0;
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

    private static int roundLength(int length) {
        return IntMath.ceilingPowerOfTwo(Math.max(1, length));
    }
}
