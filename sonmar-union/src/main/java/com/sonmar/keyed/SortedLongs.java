package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;

/**
 * Ascending integers off heap, which are searched without being decoded. A sparse index has the first value of each block, and a block
 * is in Elias-Fano coding: each value's low bits are packed, and its high bits are unary. A value takes 2.6 bits more than the logarithm of its block's mean gap.
 */
final class SortedLongs {
    private static final int BLOCK_SIZE = 256;

    /** The blocks' first values, then their headers, then the high and the low bits of each. */
    private final SpillableLongs words;

    private final int size;
    private final int blockCount;

    SortedLongs(long[] values, SpillableMemory memory) {
        size = values.length;
        blockCount = Math.ceilDiv(size, BLOCK_SIZE);
        BitWords builder = new BitWords(2 * blockCount);
        for (int block = 0; block < blockCount; block++) {
            int start = block * BLOCK_SIZE;
            int end = Math.min(size, start + BLOCK_SIZE);
            long base = values[start];
            long span = values[end - 1] - base;
            int lowWidth = Math.max(0, BitWords.countBits(span) - BitWords.countBits(end - start));
            int maxHigh = (int) (span >>> lowWidth);
            int firstWord = builder.appendZeros(end - start + maxHigh + 1);
            for (int index = start; index < end; index++) {
                builder.setBit(firstWord, (int) ((values[index] - base) >>> lowWidth) + index - start);
            }
            builder.appendFields(values, start, end, base, lowWidth);
            builder.setWord(block, base);
            builder.setWord(blockCount + block, (long) firstWord << Integer.SIZE | maxHigh << Byte.SIZE | lowWidth);
        }
        words = builder.copyWords(memory);
    }

    /** Returns the lowest index of {@code value}, or else the complement of the number of lower values. */
    int findValue(long value) {
        int block = 0;
        for (int count = blockCount; count > 1; count -= count >>> 1) {
            int middle = block + (count >>> 1);
            block = words.getLong(middle) < value ? middle : block;
        }
        long base = words.getLong(block);
        if (base >= value) {
            return base == value ? 0 : ~0;
        }
        int start = block * BLOCK_SIZE;
        int count = Math.min(BLOCK_SIZE, size - start);
        long header = words.getLong(blockCount + block);
        int lowWidth = (byte) header;
        int maxHigh = (int) header >>> Byte.SIZE;
        long firstWord = header >>> Integer.SIZE;
        long high = (value - base) >>> lowWidth;
        if (Long.compareUnsigned(high, maxHigh) <= 0) {
            long low = value - base - (high << lowWidth);
            long firstLowWord = firstWord + Math.ceilDiv(count + maxHigh + 1, Long.SIZE);
            int bit = skipZeros(firstWord, (int) high);
            int index = bit - (int) high;
            for (; (words.getLong(firstWord + (bit >>> 6)) >>> bit & 1) != 0; bit++, index++) {
                long candidate = BitWords.getField(words, firstLowWord, lowWidth, index);
                if (candidate >= low) {
                    return candidate == low ? start + index : ~(start + index);
                }
            }
            if (index < count) {
                return ~(start + index);
            }
        }
        return block + 1 < blockCount && words.getLong(block + 1) == value ? start + count : ~(start + count);
    }

    /** Returns the number of values that do not exceed {@code value}. */
    int countValuesUpTo(long value) {
        int index = value == Long.MAX_VALUE ? size : findValue(value + 1);
        return index < 0 ? ~index : index;
    }

    long getSizeInBytes() {
        return words.getSizeInBytes();
    }

    /** Returns the offset of the bit after the first {@code zeroCount} zeros from {@code firstWord} on. */
    private int skipZeros(long firstWord, int zeroCount) {
        int remainingCount = zeroCount;
        for (int word = 0; remainingCount > 0; word++) {
            long zeros = ~words.getLong(firstWord + word);
            if (Long.bitCount(zeros) >= remainingCount) {
                return word * Long.SIZE
                        + Long.numberOfTrailingZeros(Long.expand(1L << (remainingCount - 1), zeros))
                        + 1;
            }
            remainingCount -= Long.bitCount(zeros);
        }
        return 0;
    }
}
