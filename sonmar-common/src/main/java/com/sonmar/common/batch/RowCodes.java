package com.sonmar.common.batch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A small integer for each row, such that rows with equal codes have identical values. Work on values is then needed only for each
 * code's first row. The arrays may be those of the column or of the current pool.
 *
 * @param codeCount exceeds every code; some codes may be unused
 */
public record RowCodes(int[] codes, int codeCount, int rowCount) {
    private static final int[] ZEROS = new int[Batch.TARGET_ROW_COUNT];

    /** Returns the codes of rows that are all alike. */
    public static RowCodes ofConstant(int rowCount) {
        return new RowCodes(rowCount <= ZEROS.length ? ZEROS : new int[rowCount], 1, rowCount);
    }

    /** Returns the dictionary's indexes. NULL has the code after the last entry. */
    public static RowCodes ofDictionary(DictionaryVector column) {
        return new RowCodes(column.indexes(), column.dictionary().size(), column.size()).addNullCode(column.nulls());
    }

    /** Returns each value's distance from the minimum, or null if that takes more than {@code maxCodeCount} codes besides NULL's. */
    public static @Nullable RowCodes findOffsets(LongVector column, int maxCodeCount) {
        long[] values = column.values();
        int count = column.size();
        if (Math.abs(values[0] - values[count - 1]) >= maxCodeCount) {
            return null;
        }
        LongSummary range = SimdKernels.summarizeLongs(values, count);
        long min = range.min();
        if (Long.compareUnsigned(range.max() - min, maxCodeCount) >= 0) {
            return null;
        }
        if (min == range.max()) {
            return ofConstant(count).addNullCode(column.nulls());
        }
        int[] offsets = SharedArrays.getPool().takeInts(count);
        for (int row = 0; row < count; row++) {
            offsets[row] = (int) (values[row] - min);
        }
        return new RowCodes(offsets, (int) (range.max() - min) + 1, count).addNullCode(column.nulls());
    }

    /** Gives the rows that {@code nulls} flags a further code. */
    public RowCodes addNullCode(boolean @Nullable [] nulls) {
        if (nulls == null) {
            return this;
        }
        int[] extended = SharedArrays.getPool().takeInts(rowCount);
        System.arraycopy(codes, 0, extended, 0, rowCount);
        int[] nullRows = SharedArrays.getPool().takeInts(rowCount);
        int nullCount = SimdKernels.selectFlags(nulls, rowCount, true, nullRows);
        for (int i = 0; i < nullCount; i++) {
            extended[nullRows[i]] = codeCount;
        }
        return new RowCodes(extended, codeCount + 1, rowCount);
    }

    /** Returns a code for each pair of codes. */
    public RowCodes combineWith(RowCodes other) {
        if (codeCount == 1 || other.codeCount == 1) {
            return codeCount == 1 ? other : this;
        }
        int[] combined = SharedArrays.getPool().takeInts(rowCount);
        for (int row = 0; row < rowCount; row++) {
            combined[row] = codes[row] * other.codeCount + other.codes[row];
        }
        return new RowCodes(combined, codeCount * other.codeCount, rowCount);
    }

    /** Returns the ascending rows in which a code first occurs. */
    public int[] findFirstRows() {
        boolean[] isSeen = new boolean[codeCount];
        int[] firstRows = new int[codeCount];
        int seenCount = 0;
        for (int row = 0; row < rowCount; row = seenCount == codeCount ? rowCount : findUnseenCode(isSeen, row)) {
            isSeen[codes[row]] = true;
            firstRows[seenCount++] = row;
        }
        return Arrays.copyOf(firstRows, seenCount);
    }

    /** Returns, by code, the element of {@code values} that corresponds to the code's element of {@code firstRows}. */
    public int[] indexByCode(int[] firstRows, int[] values) {
        int[] valuesByCode = new int[codeCount];
        for (int i = 0; i < firstRows.length; i++) {
            valuesByCode[codes[firstRows[i]]] = values[i];
        }
        return valuesByCode;
    }

    /** Writes each row's element of {@code valuesByCode} to {@code results}. */
    public void mapCodes(int[] valuesByCode, int[] results) {
        for (int row = 0; row < rowCount; row++) {
            results[row] = valuesByCode[codes[row]];
        }
    }

    private int findUnseenCode(boolean[] isSeen, int firstRow) {
        for (int row = firstRow; row < rowCount; row++) {
            if (!isSeen[codes[row]]) {
                return row;
            }
        }
        return rowCount;
    }
}
