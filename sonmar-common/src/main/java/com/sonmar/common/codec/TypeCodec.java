package com.sonmar.common.codec;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one Java type for a {@link WireCodec}. */
interface TypeCodec {
    void write(Object value, ByteSink sink);

    Object read(ByteBuffer source);

    default void writeNullable(@Nullable Object value, ByteSink sink) {
        sink.putByte(value == null ? 0 : 1);
        if (value != null) {
            write(value, sink);
        }
    }

    default @Nullable Object readNullable(ByteBuffer source) {
        return source.get() == 0 ? null : read(source);
    }

    static <T> TypeCodec of(Class<T> type, BiConsumer<ByteSink, T> writer, Function<ByteBuffer, T> reader) {
        return new TypeCodec() {
            @Override
            public void write(Object value, ByteSink sink) {
                writer.accept(sink, type.cast(value));
            }

            @Override
            public Object read(ByteBuffer source) {
                return reader.apply(source);
            }
        };
    }
}
