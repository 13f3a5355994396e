package com.sonmar.common.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/** Unsigned LEB128. */
public final class Varints {
    public static final int MAX_BYTES = 10;

    private Varints() {}

    public static void writeUnsigned(ByteBuffer buffer, long value) {
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            buffer.put((byte) (remaining | 0x80));
        }
        buffer.put((byte) remaining);
    }

    /** Throws {@link IllegalArgumentException} if the value is truncated or longer than {@link #MAX_BYTES}. */
    public static long readUnsigned(ByteBuffer buffer) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            checkArgument(buffer.hasRemaining() && shift < Long.SIZE, "unterminated varint at bit %s", shift);
            byte next = buffer.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
