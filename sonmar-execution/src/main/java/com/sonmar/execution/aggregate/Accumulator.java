package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.List;

/**
 * The states of one aggregate for all groups. Merging is exact, associative and commutative. Methods that take {@code
 * groups} read one element of it for each input row, and every element is below the last {@link #setGroupCount}.
 */
interface Accumulator {
    /** Adds empty states up to {@code groupCount}, which never decreases. */
    void setGroupCount(int groupCount);

    /** Adds values, none of which is NULL. */
    void addValues(int[] groups, Vector values);

    /** Adds the states in the columns from {@code firstColumn}. */
    void mergeStates(int[] groups, Batch states, int firstColumn);

    /** Returns whether {@link #subtractStates} is supported. */
    default boolean isSubtractable() {
        return false;
    }

    /** Undoes {@link #mergeStates}. */
    default void subtractStates(int[] groups, Batch states, int firstColumn) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot subtract states");
    }

    List<DataType> getStateTypes();

    /** Returns a copy of the state columns. */
    List<Vector> getStates();

    Vector getResults();

    long getSizeInBytes();

    /** Returns the new length of an array that must hold {@code requiredLength} elements. */
    static int growLength(int length, int requiredLength) {
        return Math.max(requiredLength, length + length / 2);
    }
}
