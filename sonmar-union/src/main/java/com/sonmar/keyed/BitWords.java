package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;

/** Builds an off-heap array of 64-bit words that has fields of any width, and reads such fields. */
final class BitWords {
    private long[] words;
    private int wordCount;

    /** Starts with {@code headerWordCount} words for {@link #setWord}. */
    BitWords(int headerWordCount) {
        words = new long[headerWordCount + 1];
        wordCount = headerWordCount;
    }

    /** Returns element {@code index} of the fields of {@code width} bits that start at {@code firstWord}. */
    static long getField(SpillableLongs words, long firstWord, int width, int index) {
        return getBits(words, firstWord * Long.SIZE + (long) index * width, width);
    }

    /** Returns the {@code width} bits from {@code bit} on. The word after that of {@code bit} exists. */
    static long getBits(SpillableLongs words, long bit, int width) {
        if (width == 0) {
            return 0;
        }
        long word = bit >>> 6;
        return (words.getLong(word) >>> bit | words.getLong(word + 1) << 1 << ~bit) & -1L >>> -width;
    }

    /** Sets the bits of {@code field} from {@code bit} on. The word after that of {@code bit} exists. */
    static void addBits(long[] words, int bit, long field) {
        words[bit >>> 6] |= field << bit;
        words[(bit >>> 6) + 1] |= field >>> 1 >>> ~bit;
    }

    static int countBits(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    void setWord(int index, long value) {
        words[index] = value;
    }

    void setBit(int firstWord, int bit) {
        words[firstWord + (bit >>> 6)] |= 1L << bit;
    }

    /** Appends zeroed words for {@code bitCount} bits, and returns the index of the first. */
    int appendZeros(int bitCount) {
        int firstWord = wordCount;
        wordCount += Math.ceilDiv(bitCount, Long.SIZE);
        if (wordCount >= words.length) {
            words = Arrays.copyOf(words, 2 * wordCount);
        }
        return firstWord;
    }

    /** Appends the low {@code width} bits of the difference of each value from {@code base}, and returns the index of the first word. */
    int appendFields(long[] values, int start, int end, long base, int width) {
        int firstWord = appendZeros((end - start) * width);
        for (int index = start, bit = 0; index < end && width > 0; index++, bit += width) {
            long field = (values[index] - base) & -1L >>> -width;
            words[firstWord + (bit >>> 6)] |= field << bit;
            words[firstWord + (bit >>> 6) + 1] |= field >>> 1 >>> ~bit;
        }
        return firstWord;
    }

    /** The result has one more word, which {@link #getField} may load. */
    SpillableLongs copyWords(SpillableMemory memory) {
        SpillableLongs copy = memory.allocateLongs(wordCount + 1L);
        for (int index = 0; index < wordCount; index++) {
            copy.setLong(index, words[index]);
        }
        return copy;
    }
}
