package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate for one group, where the state has no fixed width. */
interface GroupState {
    int MAX_COUNT_BYTES = Byte.BYTES + Long.BYTES;

    /** Adds the value of a row, which is not NULL. */
    void addValue(Vector values, int row);

    /** Adds the rows from {@code start} to {@code end} faster than {@link #addValue} would, or adds none and returns false. */
    default boolean tryAddRange(Vector values, int start, int end) {
        return false;
    }

    /** Adds the value of a row, which is not NULL, {@code weight} times. That may be a negative number. */
    default void addWeightedValue(Vector values, int row, long weight) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot add weighted values");
    }

    /** Adds a state that {@link #writeState} wrote. */
    void mergeState(ByteBuffer input);

    /** Undoes {@link #mergeState}. */
    default void subtractState(ByteBuffer input) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot subtract states");
    }

    /** Returns whether {@link #subtractState} has removed every value. */
    default boolean isEmpty() {
        return false;
    }

    /** Returns false if subtractions have left too little to determine the result. */
    default boolean isKnown() {
        return true;
    }

    void writeState(ByteArrayDataOutput output);

    default void appendState(VectorBuilder states) {
        new StateWriter().appendState(this, states);
    }

    /** Like {@link #appendState}, but a counted form, which {@link #isKnown}, appends the state of the function that it replaces. */
    default void appendOriginalState(VectorBuilder states) {
        appendState(states);
    }

    /** Returns the boxed result of a state that has at least one value and {@link #isKnown}. */
    @Nullable
    Object getResult();

    long getSizeInBytes();

    /** Writes a count that is not negative: one byte if it is small, and otherwise {@link #MAX_COUNT_BYTES}. */
    static void writeCount(ByteBuffer output, long count) {
        if (count <= Byte.MAX_VALUE) {
            output.put((byte) count);
        } else {
            output.put((byte) -1).putLong(count);
        }
    }

    static long readCount(ByteBuffer input) {
        byte count = input.get();
        return count >= 0 ? count : input.getLong();
    }
}
