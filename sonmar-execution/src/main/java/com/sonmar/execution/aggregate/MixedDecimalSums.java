package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.UnboxedDecimals;
import java.math.BigDecimal;
import java.util.Arrays;

/** Sums {@link UnboxedDecimals} of one scale and any display scales by group, so that only each group's sum is boxed. */
final class MixedDecimalSums {
    // The offsets of a group's slots.
    private static final int COUNT = 0;
    private static final int UNSCALED = 1;
    private static final int FRACTION = 2;
    private static final int DISPLAY_SCALE = 3;
    private static final int SLOTS_PER_GROUP = 4;

    private static final long FRACTION_BASE = UnboxedDecimals.FRACTION_BASE;
    private static final long MAX_FRACTION_SUM = Long.MAX_VALUE - FRACTION_BASE;

    private final int scale;
    private final SumConsumer output;
    private long[] slots = {};

    @FunctionalInterface
    interface SumConsumer {
        void addSum(int group, long count, BigDecimal sum);
    }

    MixedDecimalSums(int scale, SumConsumer output) {
        this.scale = scale;
        this.output = output;
    }

    void addValues(int[] groups, int groupCount, UnboxedDecimals decimals) {
        if (slots.length < SLOTS_PER_GROUP * groupCount) {
            slots = Arrays.copyOf(
                    slots, SLOTS_PER_GROUP * Accumulator.growLength(slots.length / SLOTS_PER_GROUP, groupCount));
        }
        long[] displayScales = decimals.expandDisplayScales(SharedArrays.getPool());
        int rowCount = decimals.unscaled().size();
        for (int row = addRows(groups, decimals, displayScales, 0);
                row < rowCount;
                row = addRows(groups, decimals, displayScales, row)) {
            reduceSums(groups[row]);
        }
    }

    /** Passes the sum of each group that has values to the output. */
    void flushSums() {
        for (int group = 0; group < slots.length / SLOTS_PER_GROUP; group++) {
            flushSum(group);
        }
    }

    /** Adds rows up to the first one that may overflow a sum, and returns that row. */
    private int addRows(int[] groups, UnboxedDecimals decimals, long[] displayScales, int firstRow) {
        long[] states = slots;
        long[] values = decimals.unscaled().values();
        long[] fractions = decimals.fractions();
        int rowCount = decimals.unscaled().size();
        for (int row = firstRow; row < rowCount; row++) {
            int base = SLOTS_PER_GROUP * groups[row];
            long previous = states[base + UNSCALED];
            long sum = previous + values[row];
            if (((previous ^ sum) & (values[row] ^ sum)) < 0 || Math.abs(states[base + FRACTION]) > MAX_FRACTION_SUM) {
                return row;
            }
            states[base + COUNT]++;
            states[base + UNSCALED] = sum;
            if (fractions != null) {
                states[base + FRACTION] += fractions[row];
            }
            if (displayScales[row] > states[base + DISPLAY_SCALE]) {
                states[base + DISPLAY_SCALE] = displayScales[row];
            }
        }
        return rowCount;
    }

    /** Carries the sum of the fractions if that is possible, and otherwise flushes the group. */
    private void reduceSums(int group) {
        int base = SLOTS_PER_GROUP * group;
        long carry = slots[base + FRACTION] / FRACTION_BASE;
        if (carry != 0 && slots[base + UNSCALED] > Long.MIN_VALUE / 2 && slots[base + UNSCALED] < Long.MAX_VALUE / 2) {
            slots[base + UNSCALED] += carry;
            slots[base + FRACTION] %= FRACTION_BASE;
        } else {
            flushSum(group);
        }
    }

    private void flushSum(int group) {
        int base = SLOTS_PER_GROUP * group;
        if (slots[base + COUNT] > 0) {
            BigDecimal sum = UnboxedDecimals.toDecimal(
                    slots[base + UNSCALED], slots[base + FRACTION], scale, (int) slots[base + DISPLAY_SCALE]);
            output.addSum(group, slots[base + COUNT], sum);
            Arrays.fill(slots, base, base + SLOTS_PER_GROUP, 0);
        }
    }
}
