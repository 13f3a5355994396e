package com.sonmar.log.protocol;

import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.Varints;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the fields of commits: unsigned LEB128, little-endian 64-bit values, and sequences that start with their length. */
final class BinaryWriter {
    private final ByteSink sink;

    BinaryWriter(int capacity) {
        sink = new ByteSink(capacity);
    }

    void writeVarint(long value) {
        Varints.writeUnsigned(sink.reserve(Varints.MAX_BYTES), value);
    }

    void writeLong(long value) {
        sink.reserve(Long.BYTES).putLong(value);
    }

    void writeBytes(byte[] bytes) {
        writeVarint(bytes.length);
        sink.reserve(bytes.length).put(bytes);
    }

    void writeLongs(long[] values) {
        writeVarint(values.length);
        for (long value : values) {
            writeLong(value);
        }
    }

    <T> void writeList(List<T> elements, BiConsumer<BinaryWriter, T> elementWriter) {
        writeVarint(elements.size());
        for (T element : elements) {
            elementWriter.accept(this, element);
        }
    }

    /** Writes a list of at most one element. */
    <T> void writeOptional(@Nullable T value, BiConsumer<BinaryWriter, T> valueWriter) {
        writeList(value == null ? List.of() : List.of(value), valueWriter);
    }

    byte[] toBytes() {
        return sink.toBytes();
    }
}
