package com.sonmar.execution.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense IDs, in the order of first appearance, to pairs of dense IDs. While the possible pairs are few, or many of them
 * occur, it is a two-dimensional array; otherwise it is a hash table.
 */
final class PairIndex {
    private static final int SMALL_SLOT_COUNT = 1 << 10;
    private static final int MAX_SLOT_COUNT = 1 << 25;
    private static final int MAX_SLOTS_PER_PAIR = 16;

    /** Holds ID + 1 at {@code first << secondBits | second}. */
    private int[] slots = {};

    private int firstBits;
    private int secondBits;
    private @Nullable LongIndex hashedPairs;
    private long[] keys = {};
    private int size;
    private int expectedSize;

    /** Replaces each of {@code ids}, which are below {@code firstCount}, with the ID of its pair, and adds the pairs that are new. */
    void addAll(int[] ids, int firstCount, int[] secondIds, int secondCount, int rowCount) {
        chooseLayout(countBits(firstCount), countBits(secondCount), rowCount);
        LongIndex hashed = hashedPairs;
        if (hashed == null) {
            addToSlots(ids, secondIds, rowCount);
            return;
        }
        if (keys.length < rowCount) {
            keys = new long[rowCount];
        }
        for (int row = 0; row < rowCount; row++) {
            keys[row] = combineIds(ids[row], secondIds[row]);
        }
        hashed.addAll(keys, rowCount, ids);
        size = hashed.size();
    }

    int findId(int first, int second) {
        return hashedPairs == null
                ? slots[first << secondBits | second] - 1
                : hashedPairs.find(combineIds(first, second));
    }

    void setExpectedSize(int pairCount) {
        expectedSize = pairCount;
    }

    int size() {
        return size;
    }

    long getSizeInBytes() {
        return (long) Integer.BYTES * slots.length
                + (long) Long.BYTES * keys.length
                + (hashedPairs == null ? 0 : hashedPairs.getSizeInBytes());
    }

    private void addToSlots(int[] ids, int[] secondIds, int rowCount) {
        int[] array = slots;
        int shift = secondBits;
        int count = size;
        for (int row = 0; row < rowCount; row++) {
            int slot = ids[row] << shift | secondIds[row];
            int stored = array[slot];
            if (stored == 0) {
                stored = ++count;
                array[slot] = stored;
            }
            ids[row] = stored - 1;
        }
        size = count;
    }

    private void chooseLayout(int newFirstBits, int newSecondBits, int rowCount) {
        if (slots.length > 0 && newFirstBits == firstBits && newSecondBits == secondBits) {
            return;
        }
        long slotCount = 1L << newFirstBits + newSecondBits;
        boolean isDense = slotCount
                <= Math.clamp(
                        (long) MAX_SLOTS_PER_PAIR * Math.max(size, expectedSize) + 2L * rowCount,
                        SMALL_SLOT_COUNT,
                        MAX_SLOT_COUNT);
        if (isDense && hashedPairs == null && newSecondBits == secondBits) {
            slots = Arrays.copyOf(slots, (int) slotCount);
        } else if (isDense) {
            long[] pairs = listPairs();
            hashedPairs = null;
            slots = new int[(int) slotCount];
            for (int id = 0; id < size; id++) {
                slots[(int) pairs[id] << newSecondBits | (int) (pairs[id] >>> Integer.SIZE)] = id + 1;
            }
        } else if (hashedPairs == null) {
            LongIndex hashed = new LongIndex();
            hashed.setExpectedSize(Math.max(size, expectedSize));
            hashed.addAll(listPairs(), size, new int[size]);
            hashedPairs = hashed;
            slots = new int[0];
        }
        firstBits = newFirstBits;
        secondBits = newSecondBits;
    }

    /** Returns the pairs by ID. */
    private long[] listPairs() {
        if (hashedPairs != null) {
            return hashedPairs.getKeys();
        }
        long[] pairs = new long[size];
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != 0) {
                pairs[slots[slot] - 1] = combineIds(slot >>> secondBits, slot & (1 << secondBits) - 1);
            }
        }
        return pairs;
    }

    private static int countBits(int idCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(idCount, 1) - 1);
    }

    private static long combineIds(int first, int second) {
        return (long) second << Integer.SIZE | first;
    }
}
