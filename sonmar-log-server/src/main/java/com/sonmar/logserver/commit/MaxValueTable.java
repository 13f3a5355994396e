package com.sonmar.logserver.commit;

/** The highest value of each key, in one array with open addressing. An absent key has the value 0. */
final class MaxValueTable {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final int MIN_SLOT_COUNT = 4;

    /** A key and then its value for each slot, of which at most half are used. */
    private long[] slots = new long[2 * MIN_SLOT_COUNT];

    private int keyCount;

    boolean hasHigherValue(long[] keys, long value) {
        for (long key : keys) {
            if (slots[findOffset(key) + 1] > value) {
                return true;
            }
        }
        return false;
    }

    /** {@code value} is positive. */
    void raiseValues(long[] keys, long value) {
        for (long key : keys) {
            raiseValue(key, value);
        }
    }

    private void raiseValue(long key, long value) {
        int offset = findOffset(key);
        keyCount += slots[offset + 1] == 0 ? 1 : 0;
        slots[offset] = key;
        slots[offset + 1] = Math.max(slots[offset + 1], value);
        if (4 * keyCount > slots.length) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            for (int oldOffset = 0; oldOffset < oldSlots.length; oldOffset += 2) {
                if (oldSlots[oldOffset + 1] != 0) {
                    System.arraycopy(oldSlots, oldOffset, slots, findOffset(oldSlots[oldOffset]), 2);
                }
            }
        }
    }

    private int findOffset(long key) {
        int offset = (int) ((key * GOLDEN_RATIO) >>> Integer.SIZE) & (slots.length - 2);
        while (slots[offset + 1] != 0 && slots[offset] != key) {
            offset = (offset + 2) & (slots.length - 1);
        }
        return offset;
    }
}
