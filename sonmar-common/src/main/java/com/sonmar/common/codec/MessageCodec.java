package com.sonmar.common.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.io.IOException;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.function.Function;

/** Encodes records as CBOR, by their components. These may be sealed interfaces, durations, values and batches. */
public final class MessageCodec {
    private static final ObjectMapper MAPPER = createMapper();

    private MessageCodec() {}

    private record EncodedValue(DataType type, byte[] object) {}

    public static byte[] encode(Object message) {
        return encodeAs(message, message.getClass());
    }

    static byte[] encodeAs(Object message, Type type) {
        try {
            return MAPPER.writerFor(MAPPER.constructType(type)).writeValueAsBytes(message);
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.INTERNAL_ERROR, "cannot encode " + type.getTypeName() + ": " + e.getMessage(), e);
        }
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return decode(bytes, 0, bytes.length, type);
    }

    public static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
        return type.cast(readMessage(bytes, offset, length, type));
    }

    static Object decodeAs(byte[] bytes, Type type) {
        return readMessage(bytes, 0, bytes.length, type);
    }

    private static Object readMessage(byte[] bytes, int offset, int length, Type type) {
        try {
            return MAPPER.readValue(bytes, offset, length, MAPPER.constructType(type));
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.DATA_CORRUPTED, "cannot decode " + type.getTypeName() + ": " + e.getMessage(), e);
        }
    }

    private static ObjectMapper createMapper() {
        SimpleModule module = new SimpleModule();
        addConversion(module, Batch.class, byte[].class, BatchCodec::encodeTransient, BatchCodec::decode);
        addConversion(module, ByteString.class, byte[].class, ByteString::bytes, ByteString::new);
        addConversion(module, Duration.class, Long.class, Duration::toNanos, Duration::ofNanos);
        addConversion(
                module,
                Value.class,
                EncodedValue.class,
                MessageCodec::encodeValue,
                encoded -> new Value(encoded.type(), BoxedValueCodec.read(ByteSink.wrap(encoded.object()))));
        // The default pool of buffers is thread-local, which a new virtual thread finds empty.
        return CBORMapper.builder(CBORFactory.builder()
                        .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
                        .build())
                .addModule(module)
                .annotationIntrospector(new SealedTypeIntrospector())
                .visibility(PropertyAccessor.FIELD, Visibility.ANY)
                .visibility(PropertyAccessor.GETTER, Visibility.NONE)
                .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .build();
    }

    private static EncodedValue encodeValue(Value value) {
        ByteSink sink = new ByteSink(32);
        BoxedValueCodec.write(value.object(), sink);
        return new EncodedValue(value.type(), sink.toBytes());
    }

    private static <T, E> void addConversion(
            SimpleModule module, Class<T> type, Class<E> encodedType, Function<T, E> encoder, Function<E, T> decoder) {
        module.addSerializer(type, new JsonSerializer<T>() {
            @Override
            public void serialize(T value, JsonGenerator generator, SerializerProvider provider) throws IOException {
                provider.defaultSerializeValue(encoder.apply(value), generator);
            }
        });
        module.addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                return decoder.apply(context.readValue(parser, encodedType));
            }
        });
    }
}
