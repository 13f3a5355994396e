package com.sonmar.common.codec;

import com.sonmar.common.error.SonmarException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a record's components in their order. */
final class RecordCodec implements TypeCodec {
    private final Constructor<?> constructor;
    private final Field[] fields;
    private final TypeCodec[] codecs;

    RecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        fields = new Field[components.length];
        codecs = new TypeCodec[components.length];
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            for (int index = 0; index < fields.length; index++) {
                fields[index] = type.getDeclaredField(components[index].getName());
            }
        } catch (ReflectiveOperationException e) {
            throw toUnchecked(e);
        }
        constructor.setAccessible(true);
        Field.setAccessible(fields, true);
    }

    /** Completes the codec. This is not part of the constructor, because a component may contain the record's own type. */
    void resolveComponents(Function<RecordComponent, TypeCodec> resolver) {
        RecordComponent[] components = constructor.getDeclaringClass().getRecordComponents();
        Arrays.setAll(codecs, index -> resolver.apply(components[index]));
    }

    @Override
    public void write(Object value, ByteSink sink) {
        try {
            for (int index = 0; index < fields.length; index++) {
                codecs[index].writeNullable(fields[index].get(value), sink);
            }
        } catch (ReflectiveOperationException e) {
            throw toUnchecked(e);
        }
    }

    @Override
    public Object read(ByteBuffer source) {
        @Nullable Object[] components = new Object[codecs.length];
        for (int index = 0; index < codecs.length; index++) {
            components[index] = codecs[index].readNullable(source);
        }
        try {
            return constructor.newInstance(components);
        } catch (ReflectiveOperationException e) {
            throw toUnchecked(e);
        }
    }

    private static SonmarException toUnchecked(ReflectiveOperationException failure) {
        return SonmarException.from(Objects.requireNonNullElse(failure.getCause(), failure));
    }
}
