package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.sonmar.common.batch.VectorBuilder;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Encodes one {@link GroupState} after another in the same buffer. Used by one thread. */
final class StateWriter {
    private final Buffer buffer = new Buffer();
    private final ByteArrayDataOutput output = ByteStreams.newDataOutput(buffer);

    void appendState(GroupState state, VectorBuilder states) {
        state.writeState(output);
        buffer.moveBytes(states);
    }

    /** A state is a dozen short writes, each of which would lock the superclass. */
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    private static final class Buffer extends ByteArrayOutputStream {
        @Override
        public void write(byte[] bytes, int start, int length) {
            if (length > buf.length - count) {
                buf = Arrays.copyOf(buf, Math.max(2 * buf.length, Math.addExact(count, length)));
            }
            System.arraycopy(bytes, start, buf, count, length);
            count += length;
        }

        void moveBytes(VectorBuilder states) {
            states.appendBytes(buf, 0, count);
            count = 0;
        }
    }
}
