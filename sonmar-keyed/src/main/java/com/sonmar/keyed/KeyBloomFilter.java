package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** An off-heap Bloom filter of keys, which reads one word for each test and admits about 0.5% of absent keys. */
public final class KeyBloomFilter {
    private static final int KEYS_PER_WORD = 4;

    private final MemorySegment words;
    private final long wordCount;

    public KeyBloomFilter(long keyCount, SpillableMemory memory) {
        wordCount = keyCount / KEYS_PER_WORD + 1;
        words = memory.allocate(wordCount * Long.BYTES);
    }

    public void addKeys(KeyDigests keys) {
        for (int index = 0; index < keys.size(); index++) {
            long hash = keys.computeHash(index);
            long word = Math.unsignedMultiplyHigh(hash, wordCount);
            words.setAtIndex(ValueLayout.JAVA_LONG, word, words.getAtIndex(ValueLayout.JAVA_LONG, word) | toBits(hash));
        }
    }

    public boolean mayContain(KeyDigests keys, int index) {
        long hash = keys.computeHash(index);
        return (~words.getAtIndex(ValueLayout.JAVA_LONG, Math.unsignedMultiplyHigh(hash, wordCount)) & toBits(hash))
                == 0;
    }

    public boolean mayContainAny(KeyDigests keys) {
        for (int index = 0; index < keys.size(); index++) {
            if (mayContain(keys, index)) {
                return true;
            }
        }
        return false;
    }

    /** A shift uses the low six bits of its distance. */
    private static long toBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
