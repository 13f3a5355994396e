package com.sonmar.common.codec;

import com.google.common.collect.MapMaker;
import com.sonmar.common.type.ByteString;
import java.nio.ByteBuffer;
import java.util.Map;

/** The codec of an {@link Interned} component. Thread-safe. */
final class InterningCodec implements TypeCodec {
    private static final int INITIAL_CAPACITY = 512;

    private final TypeCodec valueCodec;
    private final Map<Object, byte[]> bytesByInstance =
            new MapMaker().weakKeys().makeMap();
    private final Map<ByteString, Object> instancesByBytes =
            new MapMaker().weakValues().makeMap();

    InterningCodec(TypeCodec valueCodec) {
        this.valueCodec = valueCodec;
    }

    @Override
    public void write(Object value, ByteSink sink) {
        ScalarCodecs.writeBytes(sink, bytesByInstance.computeIfAbsent(value, this::encodeValue));
    }

    @Override
    public Object read(ByteBuffer source) {
        return instancesByBytes.computeIfAbsent(
                new ByteString(ScalarCodecs.readBytes(source)),
                encoded -> valueCodec.read(ByteSink.wrap(encoded.bytes())));
    }

    private byte[] encodeValue(Object value) {
        ByteSink sink = new ByteSink(INITIAL_CAPACITY);
        valueCodec.write(value, sink);
        return sink.toBytes();
    }
}
