package com.sonmar.execution.key;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The few distinct keys of a batch, found without reading text or boxing decimals, so that only they are looked up.
 *
 * @param firstRows the ascending rows in which a code first occurs
 * @param codes of each row, below {@code codeCount}; rows with equal codes have identical keys
 */
public record DistinctRows(int[] firstRows, int[] codes, int codeCount) {
    private static final int MIN_ROWS_PER_CODE = 8;

    /** Returns null if looking up every row is as fast. Otherwise the result uses the array {@code codes}. */
    public static @Nullable DistinctRows find(Batch keys, int[] codes) {
        int rowCount = keys.rowCount();
        List<Vector> columns = keys.columns();
        if (rowCount < 2 * MIN_ROWS_PER_CODE || !isPromising(columns)) {
            return null;
        }
        long codeCount = 1;
        Arrays.fill(codes, 0, rowCount, 0);
        for (Vector column : columns) {
            int[] ids;
            int idCount;
            if (column instanceof DictionaryVector encoded) {
                ids = encoded.indexes();
                idCount = encoded.dictionary().size();
            } else if (column instanceof LongVector) {
                LongSummary summary = LongSummary.of(column);
                if (summary.min() != summary.max()) {
                    return null;
                }
                continue;
            } else {
                LongIndex index = new LongIndex();
                ids = new int[rowCount];
                index.addAll(requireNonNull(ObjectVector.getDecimals(column)).unscaled(), ids);
                idCount = index.size();
            }
            codeCount *= idCount;
            if (codeCount * MIN_ROWS_PER_CODE > rowCount) {
                return null;
            }
            for (int row = 0; row < rowCount; row++) {
                codes[row] = codes[row] * idCount + ids[row];
            }
        }
        return new DistinctRows(findFirstRows(codes, rowCount, (int) codeCount), codes, (int) codeCount);
    }

    /** Replaces each row's code with the element of {@code ids} that corresponds to its element of {@code firstRows}. */
    public void replaceCodes(int[] ids, int rowCount) {
        int[] idsByCode = new int[Integer.highestOneBit(codeCount) * 2];
        for (int i = 0; i < firstRows.length; i++) {
            idsByCode[codes[firstRows[i]]] = ids[i];
        }
        // The mask removes the bounds check.
        for (int row = 0; row < rowCount; row++) {
            codes[row] = idsByCode[codes[row] & (idsByCode.length - 1)];
        }
    }

    private static boolean isPromising(List<Vector> columns) {
        for (Vector column : columns) {
            // A time bucket is often constant in a batch.
            boolean hasFewValues = column instanceof DictionaryVector
                    || (column instanceof LongVector longs && longs.values()[0] == longs.values()[longs.size() - 1]);
            if (!(hasFewValues && column.nulls() == null) && ObjectVector.getDecimals(column) == null) {
                return false;
            }
        }
        return !columns.isEmpty();
    }

    private static int[] findFirstRows(int[] codes, int rowCount, int codeCount) {
        boolean[] isSeen = new boolean[codeCount];
        int[] firstRows = new int[codeCount];
        int seenCount = 0;
        for (int row = 0; row < rowCount && seenCount < codeCount; row++) {
            if (!isSeen[codes[row]]) {
                isSeen[codes[row]] = true;
                firstRows[seenCount++] = row;
            }
        }
        return Arrays.copyOf(firstRows, seenCount);
    }
}
