package com.sonmar.common.batch;

import org.jspecify.annotations.Nullable;

/**
 * An immutable column of values. Arrays may be longer than {@link #size}, and are shared without copying, so nobody
 * changes them. The slot of a null row holds an arbitrary value.
 */
public sealed interface Vector permits LongVector, DoubleVector, BinaryVector, ObjectVector {
    int size();

    /** Returns the null flag of each row, or null if no row is null. */
    boolean @Nullable [] nulls();

    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }

    /** Returns the boxed value of a row. Not for per-row use in scans. */
    @Nullable
    Object getObject(int row);

    /** Returns the rows at the first {@code count} indexes of {@code rows}, in that order. */
    Vector select(int[] rows, int count);

    /** Like {@link #select(int[], int)}, but the result may use arrays of {@code pool}. */
    default Vector select(int[] rows, int count, ArrayPool pool) {
        return select(rows, count);
    }

    long getSizeInBytes();

    /** Returns the size once every row has its own copy of a repeated value. */
    default long getFlatSizeInBytes() {
        return getSizeInBytes();
    }

    /** Returns the null flags of the rows that {@link #select} returns. */
    default boolean @Nullable [] selectNulls(int[] rows, int count) {
        return selectNulls(rows, count, ArrayPool.UNPOOLED);
    }

    default boolean @Nullable [] selectNulls(int[] rows, int count, ArrayPool pool) {
        boolean[] nulls = nulls();
        if (nulls == null) {
            return null;
        }
        boolean[] selected = pool.takeFlags(count);
        for (int i = 0; i < count; i++) {
            selected[i] = nulls[rows[i]];
        }
        return selected;
    }

    /** Like {@link #select}, for rows that repeat: strings become dictionary references rather than copies. */
    default Vector selectShared(int[] rows, int count) {
        return select(rows, count);
    }

    /** Returns the same values with other null flags. A row that is null now must stay so, or never be read. */
    default Vector withNulls(boolean @Nullable [] nulls) {
        return switch (this) {
            case LongVector longs -> new LongVector(longs.values(), nulls, size());
            case DoubleVector doubles -> new DoubleVector(doubles.values(), nulls, size());
            case BytesVector bytes -> new BytesVector(bytes.data(), bytes.offsets(), nulls, size());
            case DictionaryVector strings ->
                new DictionaryVector(strings.dictionary(), strings.indexes(), nulls, size());
            case ObjectVector objects
            when ObjectVector.getUnboxed(objects) instanceof UnboxedDecimals decimals ->
                decimals.withUnscaled(new LongVector(decimals.unscaled().values(), nulls, size()))
                        .toVector();
            case ObjectVector objects -> new ObjectVector(objects.values(), nulls, size());
        };
    }
}
