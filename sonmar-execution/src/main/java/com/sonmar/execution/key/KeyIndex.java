package com.sonmar.execution.key;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;

/**
 * Assigns dense IDs, in the order of first appearance, to the values of a column under SQL's grouping equality. NULL is
 * a value like any other.
 */
interface KeyIndex {
    int ABSENT = -1;

    static KeyIndex create(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE -> new LongIndex();
            case BYTES -> new BytesIndex();
            case OBJECT -> new ObjectIndex();
        };
    }

    /** Writes the ID of each row to {@code ids}, and adds the values that are new. */
    void addAll(Vector keys, int[] ids);

    /** Writes the ID of each row, or {@link #ABSENT}, to {@code ids}. Several threads may call it concurrently. */
    void findAll(Vector keys, int[] ids);

    /** Lets the index grow to its final size in one step. */
    default void setExpectedSize(int keyCount) {}

    int size();

    long getSizeInBytes();
}
