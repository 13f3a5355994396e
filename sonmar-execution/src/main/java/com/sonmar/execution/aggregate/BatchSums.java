package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdSelections;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts, sums and sorts the rows of one batch by code. While the codes are few, each has several slots, which consecutive rows use
 * in turn, so that an addition does not wait for the previous one's store.
 */
final class BatchSums {
    private static final int STRIPE_BITS = 2;
    private static final int STRIPE_COUNT = 1 << STRIPE_BITS;
    private static final int MIN_ROWS_PER_STRIPED_CODE = 64;

    private final ArrayPool pool;
    private final int[] codes;
    private final int codeCount;
    private final int rowCount;
    private final int stripeBits;

    /** The rows from this one on use their code's first slot. */
    private final int stripedRowCount;

    private int @Nullable [] codeCounts;

    /** The arrays that later calls use are taken from {@code pool}. */
    BatchSums(RowCodes rows, ArrayPool pool) {
        this.pool = pool;
        codes = rows.codes();
        codeCount = rows.codeCount();
        rowCount = rows.rowCount();
        stripeBits = codeCount > 1 && codeCount <= rowCount / MIN_ROWS_PER_STRIPED_CODE ? STRIPE_BITS : 0;
        stripedRowCount = stripeBits == 0 ? 0 : rowCount & -STRIPE_COUNT;
        codeCounts = codeCount == 1 ? new int[] {rowCount} : null;
    }

    int getCount(int code) {
        if (codeCounts == null) {
            countSlots();
        }
        return requireNonNull(codeCounts)[code];
    }

    /** Returns the sum of each code, or null if one may overflow. If the values leave room, their low bits count the rows as well. */
    long @Nullable [] sumValues(long[] values) {
        int rowCountBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
        LongSummary range = LongSummary.of(new LongVector(values, null, rowCount));
        int freeBits = Long.numberOfLeadingZeros(Math.max(range.max(), ~range.min())) - 1 - rowCountBits;
        if (freeBits < 0) {
            return null;
        }
        if (codeCount == 1) {
            return new long[] {sumAll(values, rowCount)};
        }
        int countBits = codeCounts == null && freeBits >= rowCountBits ? rowCountBits : 0;
        int slotCount = codeCount << stripeBits;
        long[] slots = SharedArrays.getPool().takeLongs(slotCount);
        Arrays.fill(slots, 0, slotCount, 0);
        addValues(slots, values, countBits, Integer.signum(countBits));
        for (int slot = 1; stripeBits > 0 && slot < slotCount; slot++) {
            slots[slot >> STRIPE_BITS] += slots[slot];
            slots[slot] = 0;
        }
        if (countBits > 0) {
            codeCounts = pool.takeInts(codeCount);
            for (int code = 0; code < codeCount; code++) {
                codeCounts[code] = (int) (slots[code] & ((1L << countBits) - 1));
                slots[code] >>= countBits;
            }
        }
        return slots;
    }

    /** Returns the rows in the order of their codes. */
    int[] sortRows() {
        int[] counts = countSlots();
        int[] positions = new int[codeCount << stripeBits];
        for (int slot = 1; slot < positions.length; slot++) {
            positions[slot] = positions[slot - 1] + counts[slot - 1];
        }
        int[] rows = pool.takeInts(rowCount);
        for (int row = 0; row < stripedRowCount; row += STRIPE_COUNT) {
            rows[positions[codes[row] << STRIPE_BITS]++] = row;
            rows[positions[(codes[row + 1] << STRIPE_BITS) + 1]++] = row + 1;
            rows[positions[(codes[row + 2] << STRIPE_BITS) + 2]++] = row + 2;
            rows[positions[(codes[row + 3] << STRIPE_BITS) + 3]++] = row + 3;
        }
        for (int row = stripedRowCount; row < rowCount; row++) {
            rows[positions[codes[row] << stripeBits]++] = row;
        }
        return rows;
    }

    /** Returns the number of rows in each slot, and sets {@link #codeCounts}. */
    private int[] countSlots() {
        int[] counts = pool.takeInts(codeCount << stripeBits);
        Arrays.fill(counts, 0, codeCount << stripeBits, 0);
        for (int row = 0; row < stripedRowCount; row += STRIPE_COUNT) {
            counts[codes[row] << STRIPE_BITS]++;
            counts[(codes[row + 1] << STRIPE_BITS) + 1]++;
            counts[(codes[row + 2] << STRIPE_BITS) + 2]++;
            counts[(codes[row + 3] << STRIPE_BITS) + 3]++;
        }
        for (int row = stripedRowCount; row < rowCount; row++) {
            counts[codes[row] << stripeBits]++;
        }
        codeCounts = pool.takeInts(codeCount);
        Arrays.fill(codeCounts, 0, codeCount, 0);
        for (int slot = 0; slot < codeCount << stripeBits; slot++) {
            codeCounts[slot >> stripeBits] += counts[slot];
        }
        return counts;
    }

    private void addValues(long[] slots, long[] values, int shift, int increment) {
        int firstRow = SimdSelections.sumPrefixByCode(
                new RowCodes(codes, codeCount, rowCount), values, shift, increment, slots, stripeBits);
        for (int row = firstRow; row < stripedRowCount; row += STRIPE_COUNT) {
            slots[codes[row] << STRIPE_BITS] += (values[row] << shift) + increment;
            slots[(codes[row + 1] << STRIPE_BITS) + 1] += (values[row + 1] << shift) + increment;
            slots[(codes[row + 2] << STRIPE_BITS) + 2] += (values[row + 2] << shift) + increment;
            slots[(codes[row + 3] << STRIPE_BITS) + 3] += (values[row + 3] << shift) + increment;
        }
        for (int row = Math.max(firstRow, stripedRowCount); row < rowCount; row++) {
            slots[codes[row] << stripeBits] += (values[row] << shift) + increment;
        }
    }

    private static long sumAll(long[] values, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += values[row];
        }
        return sum;
    }
}
