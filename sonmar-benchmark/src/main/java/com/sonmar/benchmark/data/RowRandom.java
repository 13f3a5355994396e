package com.sonmar.benchmark.data;

/** Random numbers that are a pure function of a seed and a row's index. */
public final class RowRandom {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private RowRandom() {}

    /** Returns 64 random bits, by the MurmurHash3 finalizer. Pass the result as {@code seed} to get more. */
    public static long getBits(long seed, long index) {
        long bits = seed + (index + 1) * GOLDEN_RATIO;
        bits = (bits ^ bits >>> 33) * 0xff51afd7ed558ccdL;
        bits = (bits ^ bits >>> 33) * 0xc4ceb9fe1a85ec53L;
        return bits ^ bits >>> 33;
    }

    /** Maps {@code bits} uniformly to the range from 0 to {@code bound}, exclusive. */
    static long getUniform(long bits, long bound) {
        return Math.unsignedMultiplyHigh(bits, bound);
    }

    /** Is like {@link #getUniform}, with most results near 0. */
    static long getSkewed(long bits, long bound) {
        return getUniform(Math.unsignedMultiplyHigh(bits, bits), bound);
    }
}
