package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;

/** Integers off heap, as bit-packed differences from the minimum of their block. */
final class BlockedLongs {
    private static final int BLOCK_SIZE = 256;

    /** The minimum and the header of each block, then the differences. */
    private final SpillableLongs words;

    BlockedLongs(long[] values, SpillableMemory memory) {
        BitWords builder = new BitWords(2 * Math.ceilDiv(values.length, BLOCK_SIZE));
        for (int start = 0; start < values.length; start += BLOCK_SIZE) {
            int end = Math.min(values.length, start + BLOCK_SIZE);
            long min = Long.MAX_VALUE;
            long max = Long.MIN_VALUE;
            for (int index = start; index < end; index++) {
                min = Math.min(min, values[index]);
                max = Math.max(max, values[index]);
            }
            int width = BitWords.countBits(max - min);
            long firstWord = builder.appendFields(values, start, end, min, width);
            builder.setWord(start / BLOCK_SIZE * 2, min);
            builder.setWord(start / BLOCK_SIZE * 2 + 1, firstWord << Byte.SIZE | width);
        }
        words = builder.copyWords(memory);
    }

    long getValue(int index) {
        long minWord = index / BLOCK_SIZE * 2L;
        long header = words.getLong(minWord + 1);
        return words.getLong(minWord)
                + BitWords.getField(words, header >>> Byte.SIZE, (byte) header, index % BLOCK_SIZE);
    }

    long getSizeInBytes() {
        return words.getSizeInBytes();
    }
}
