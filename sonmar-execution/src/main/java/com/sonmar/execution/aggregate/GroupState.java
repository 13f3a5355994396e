package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate for one group, where the state has no fixed width. */
interface GroupState {
    /** Adds the value of a row, which is not NULL. */
    void addValue(Vector values, int row);

    /** Adds a state that {@link #writeState} wrote. */
    void mergeState(ByteBuffer input);

    default boolean isSubtractable() {
        return false;
    }

    /** Undoes {@link #mergeState}, if {@link #isSubtractable}. */
    default void subtractState(ByteBuffer input) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot subtract states");
    }

    void writeState(ByteArrayDataOutput output);

    /** Returns the boxed result of a state that has at least one value. */
    @Nullable
    Object getResult();

    long getSizeInBytes();

    static void writeBigInteger(ByteArrayDataOutput output, BigInteger value) {
        byte[] bytes = value.toByteArray();
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    static BigInteger readBigInteger(ByteBuffer input) {
        byte[] bytes = new byte[input.getInt()];
        input.get(bytes);
        return new BigInteger(bytes);
    }
}
