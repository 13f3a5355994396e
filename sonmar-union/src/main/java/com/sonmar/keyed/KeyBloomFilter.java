package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;

/** An off-heap Bloom filter of keys, which reads one word for each test and admits about 0.5% of absent keys. */
public final class KeyBloomFilter implements KeyIndex {
    private static final int KEYS_PER_WORD = 4;

    private final SpillableLongs words;
    private final long wordCount;

    public KeyBloomFilter(long keyCount, SpillableMemory memory) {
        wordCount = keyCount / KEYS_PER_WORD + 1;
        words = memory.allocateLongs(wordCount);
    }

    public void addKeys(KeyDigests keys) {
        for (int index = 0; index < keys.size(); index++) {
            addHash(keys.computeHash(index));
        }
    }

    private void addHash(long hash) {
        words.setLong(Math.unsignedMultiplyHigh(hash, wordCount), getWord(hash) | toBits(hash));
    }

    /** Removes the keys from {@code batch} that were certainly not added. */
    void retainCandidates(ProbeBatch batch) {
        prefetchWords(batch);
        int count = 0;
        for (int probe = 0; probe < batch.count; probe++) {
            long hash = batch.hashes[probe];
            batch.keyIndexes[count] = batch.keyIndexes[probe];
            batch.hashes[count] = hash;
            count += Long.numberOfLeadingZeros(~batch.loadedValues[probe] & toBits(hash)) / Long.SIZE;
        }
        batch.count = count;
    }

    private void prefetchWords(ProbeBatch batch) {
        for (int probe = 0; probe < batch.count; probe++) {
            batch.loadedValues[probe] = getWord(batch.hashes[probe]);
        }
    }

    public boolean mayContain(KeyDigests keys, int index) {
        long hash = keys.computeHash(index);
        return (~getWord(hash) & toBits(hash)) == 0;
    }

    public boolean mayContainAny(KeyDigests keys) {
        for (int index = 0; index < keys.size(); index++) {
            if (mayContain(keys, index)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long getSizeInBytes() {
        return words.getSizeInBytes();
    }

    private long getWord(long hash) {
        return words.getLong(Math.unsignedMultiplyHigh(hash, wordCount));
    }

    /** A shift uses the low six bits of its distance. */
    private static long toBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
