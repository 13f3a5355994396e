package com.sonmar.log.protocol;

import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link BinaryWriter} has written. */
final class BinaryReader {
    private final ByteBuffer buffer;

    BinaryReader(byte[] bytes, int offset) {
        buffer = ByteSink.wrap(bytes).position(offset);
    }

    long readVarint() {
        return Varints.readUnsigned(buffer);
    }

    int readInt() {
        return Math.toIntExact(readVarint());
    }

    long readLong() {
        return buffer.getLong();
    }

    byte[] readBytes() {
        byte[] bytes = new byte[readInt()];
        buffer.get(bytes);
        return bytes;
    }

    long[] readLongs() {
        long[] values = new long[readInt()];
        Arrays.setAll(values, _ -> readLong());
        return values;
    }

    <T> List<T> readList(Function<BinaryReader, T> elementReader) {
        int count = readInt();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    <T> @Nullable T readOptional(Function<BinaryReader, T> valueReader) {
        return readInt() == 0 ? null : valueReader.apply(this);
    }
}
