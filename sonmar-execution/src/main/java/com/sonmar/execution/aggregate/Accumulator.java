package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of one aggregate for all groups. Merging is exact, associative and commutative. Methods that take {@code
 * groups} read one element of it for each input row, and every element is below the last {@link #setGroupCount}.
 */
interface Accumulator {
    /** {@code slots} has each group's count or, if {@code hasSums}, its pair of count and sum. */
    record Totals(long[] slots, boolean hasSums) {
        boolean isNull(int group) {
            return hasSums && slots[2 * group] == 0;
        }

        double getAverage(int group) {
            return (double) slots[2 * group + 1] / slots[2 * group];
        }

        long getTotal(int group) {
            return slots[hasSums ? 2 * group + 1 : group];
        }
    }

    /** Adds empty states up to {@code groupCount}, which never decreases. */
    void setGroupCount(int groupCount);

    /** Adds values, none of which is NULL. */
    void addValues(RowGroups groups, Vector values);

    /** Adds the values that are not NULL. */
    default void addNullableValues(RowGroups groups, Vector values) {
        if (values.nulls() instanceof boolean[] nulls) {
            int[] rows = SharedArrays.getPool().takeInts(values.size());
            int count = SimdKernels.selectFlags(nulls, values.size(), false, rows);
            if (count < values.size()) {
                addValues(
                        groups.selectRows(rows, count),
                        values.withNulls(null).select(rows, count, SharedArrays.getPool()));
                return;
            }
        }
        addValues(groups, values);
    }

    /** Adds each value that is not NULL as often as its element of {@code weights} says, which may be a negative number. */
    default void addWeightedValues(int[] groups, Vector values, long[] weights) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot add weighted values");
    }

    /** Adds the states in the columns from {@code firstColumn}. */
    void mergeStates(int[] groups, Batch states, int firstColumn);

    /** Undoes {@link #mergeStates}. */
    default void subtractStates(int[] groups, Batch states, int firstColumn) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot subtract states");
    }

    List<DataType> getStateTypes();

    /** Returns a copy of the state columns. */
    List<Vector> getStates();

    /** Returns a copy of the state columns, with a row for each element of {@code groups}. */
    List<Vector> selectStates(int[] groups);

    /** Like {@link #selectStates}, but a counted form returns the states of the function that it replaces, or null if one is unknown. */
    default @Nullable List<Vector> computeOriginalStates(int[] groups) {
        return selectStates(groups);
    }

    /** Returns the counts or the unscaled sums without copying them, or null if there are none or a long does not hold each. */
    default @Nullable Totals findTotals() {
        return null;
    }

    Vector getResults();

    long getSizeInBytes();

    /** Returns the new length of an array that must hold {@code requiredLength} elements. */
    static int growLength(int length, int requiredLength) {
        return Math.max(requiredLength, length + length / 2);
    }
}
