package com.sonmar.keyed;

/**
 * The keys of consecutive probes into hash tables. A probe branches on what it loads, so it would wait for each cache miss alone.
 * A table therefore first loads the slots of a whole batch in a loop without branches, whose misses overlap.
 */
final class ProbeBatch {
    /** The cache lines and page translations of this many probes stay cached until they are used. */
    static final int CAPACITY = 256;

    final int[] keyIndexes;
    final long[] hashes;
    /** Storing what a prefetch loads keeps the compiler from removing it. */
    final long[] loadedValues;

    int count;

    ProbeBatch(int keyCount) {
        keyIndexes = new int[Math.min(CAPACITY, keyCount)];
        hashes = new long[keyIndexes.length];
        loadedValues = new long[keyIndexes.length];
    }

    /** Takes the keys from {@code start} to {@code end}, or the first {@link #CAPACITY} of them. */
    void takeKeys(KeyDigests keys, int start, int end) {
        count = Math.min(CAPACITY, end - start);
        for (int probe = 0; probe < count; probe++) {
            keyIndexes[probe] = start + probe;
            hashes[probe] = keys.computeHash(start + probe);
        }
    }

    /** Takes those of {@link #CAPACITY} keys from {@code start} on whose first digest is from {@code min} to {@code max}. */
    void takeKeysWithin(KeyDigests keys, int start, long min, long max) {
        long[] digests = keys.first();
        int end = Math.min(keys.size(), start + CAPACITY);
        int takenCount = 0;
        for (int index = start; index < end; index++) {
            if (Long.compareUnsigned(digests[index] - min, max - min) <= 0) {
                keyIndexes[takenCount] = index;
                hashes[takenCount++] = keys.computeHash(index);
            }
        }
        count = takenCount;
    }
}
