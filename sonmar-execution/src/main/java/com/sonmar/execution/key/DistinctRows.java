package com.sonmar.execution.key;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import org.jspecify.annotations.Nullable;

/** Finds the few distinct keys of a batch without reading text or boxing decimals, so that only they are looked up. */
public final class DistinctRows {
    private static final int MIN_ROWS_PER_CODE = 8;

    /** An index finds integers of a wider range as fast as their codes. */
    private static final int MAX_INTEGER_RANGE = 64;

    private DistinctRows() {}

    /** Finds the codes of one column. */
    @FunctionalInterface
    public interface ColumnEncoder {
        /** May return null if the codes exceed {@code maxCodeCount}. */
        @Nullable
        RowCodes findCodes(int column, int maxCodeCount);
    }

    /** Returns null if looking up every row is as fast. */
    public static @Nullable RowCodes findCodes(Batch keys) {
        return findCodes(
                keys.rowCount(),
                keys.columns().size(),
                (column, maxCodeCount) -> findColumnCodes(keys.getColumn(column), maxCodeCount));
    }

    /** Like {@link #findCodes(Batch)}, for the columns of {@code encoder}. */
    public static @Nullable RowCodes findCodes(int rowCount, int columnCount, ColumnEncoder encoder) {
        int maxCodeCount = rowCount / MIN_ROWS_PER_CODE;
        if (maxCodeCount < 2) {
            return null;
        }
        RowCodes combined = RowCodes.ofConstant(rowCount);
        for (int column = 0; column < columnCount; column++) {
            int maxColumnCodeCount = maxCodeCount / combined.codeCount();
            if (!(encoder.findCodes(column, maxColumnCodeCount) instanceof RowCodes codes)
                    || codes.codeCount() > maxColumnCodeCount) {
                return null;
            }
            combined = combined.combineWith(codes);
        }
        return combined;
    }

    public static @Nullable RowCodes findColumnCodes(Vector column, int maxCodeCount) {
        if (column instanceof DictionaryVector encoded) {
            return encoded.dictionary().size() > maxCodeCount ? null : RowCodes.ofDictionary(encoded);
        }
        if (column instanceof LongVector longs) {
            return RowCodes.findOffsets(longs, Math.min(maxCodeCount, MAX_INTEGER_RANGE));
        }
        if (!(ObjectVector.getDecimals(column) instanceof ObjectVector.Decimals decimals)) {
            return null;
        }
        LongIndex index = new LongIndex();
        int[] ids = SharedArrays.getPool().takeInts(column.size());
        index.addAll(decimals.unscaled(), ids);
        return new RowCodes(ids, index.size(), column.size());
    }
}
