package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import java.util.Arrays;

/**
 * Counts and sums one batch by group with one addition a row, by packing both into a word. Consecutive rows use
 * different words when the groups are few, so an addition does not wait for the previous one's store.
 */
final class BatchSums {
    private static final int STRIPE_BITS = 2;
    private static final int MIN_ROWS_PER_SLOT = 4;

    private long[] slots = {};

    @FunctionalInterface
    interface SumConsumer {
        void addSum(int group, long count, long sum);
    }

    /** Returns false, without calling {@code consumer}, if the groups are too many or a value is too large. */
    boolean sumValues(int[] groups, int groupCount, long[] values, int rowCount, SumConsumer consumer) {
        if (groupCount == 0 || groupCount > rowCount / MIN_ROWS_PER_SLOT) {
            return false;
        }
        int stripeBits = groupCount << 2 * STRIPE_BITS <= rowCount / MIN_ROWS_PER_SLOT ? STRIPE_BITS : 0;
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.ceilDiv(rowCount, 1 << stripeBits));
        LongSummary range = LongSummary.of(new LongVector(values, null, rowCount));
        if (Long.numberOfLeadingZeros(Math.max(range.max(), ~range.min())) <= 2 * countBits) {
            return false;
        }
        int slotCount = groupCount << stripeBits;
        if (slots.length < slotCount) {
            slots = new long[Accumulator.growLength(slots.length, slotCount)];
        }
        Arrays.fill(slots, 0, slotCount, 0);
        addRows(slots, groups, values, rowCount, stripeBits, countBits);
        for (int slot = 0; slot < slotCount; slot++) {
            consumer.addSum(slot >> stripeBits, slots[slot] & (1L << countBits) - 1, slots[slot] >> countBits);
        }
        return true;
    }

    private static void addRows(
            long[] slots, int[] groups, long[] values, int rowCount, int stripeBits, int countBits) {
        for (int row = 0; stripeBits == 0 && row < rowCount; row++) {
            slots[groups[row]] += (values[row] << countBits) + 1;
        }
        for (int row = 0; stripeBits > 0 && row < rowCount; row++) {
            slots[groups[row] << STRIPE_BITS | row & (1 << STRIPE_BITS) - 1] += (values[row] << countBits) + 1;
        }
    }
}
