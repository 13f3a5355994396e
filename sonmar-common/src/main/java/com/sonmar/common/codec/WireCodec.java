package com.sonmar.common.codec;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;

/**
 * Encodes the messages of one type between nodes. Unlike {@link MessageCodec} it writes no names, so its output is stored only
 * where a later build may discard it. A message starts with a hash of its type's structure, which a build with another structure refuses. Thread-safe.
 */
public final class WireCodec {
    private static final int INITIAL_CAPACITY = 512;
    private static final ClassValue<WireCodec> CODECS = new ClassValue<>() {
        @Override
        protected WireCodec computeValue(Class<?> type) {
            return new WireCodec(type);
        }
    };

    private final TypeCodec root;
    private final int structureHash;

    private WireCodec(Class<?> type) {
        TypeCodecResolver resolver = new TypeCodecResolver();
        root = resolver.resolveCodec(type);
        structureHash = resolver.getStructureHash();
    }

    public static <T> byte[] encode(T message, Class<T> type) {
        WireCodec codec = CODECS.get(type);
        try {
            return ByteSink.borrowSink(INITIAL_CAPACITY, sink -> {
                sink.putInt(codec.structureHash);
                codec.root.write(message, sink);
                return sink.toBytes();
            });
        } catch (RuntimeException | StackOverflowError e) {
            throw SonmarException.from(e);
        }
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        WireCodec codec = CODECS.get(type);
        ByteBuffer source = ByteSink.wrap(bytes);
        try {
            if (source.getInt() == codec.structureHash) {
                return type.cast(codec.root.read(source));
            }
        } catch (RuntimeException e) {
            throw new SonmarException(SqlState.DATA_CORRUPTED, "cannot decode " + type.getName() + ": " + e, e);
        }
        throw SqlState.SYSTEM_ERROR.toException(
                "cannot decode %s: the sender runs another version of Sonmar", type.getName());
    }
}
