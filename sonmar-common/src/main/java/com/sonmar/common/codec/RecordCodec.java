package com.sonmar.common.codec;

import com.sonmar.common.error.SonmarException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a record's components in their order. */
final class RecordCodec implements TypeCodec {
    private final Constructor<?> constructor;
    private final VarHandle[] fields;
    private final Class<?>[] fieldTypes;
    private final TypeCodec[] codecs;

    RecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        fields = new VarHandle[components.length];
        codecs = new TypeCodec[components.length];
        fieldTypes = Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        try {
            constructor = type.getDeclaredConstructor(fieldTypes);
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            for (int index = 0; index < fields.length; index++) {
                fields[index] = lookup.findVarHandle(type, components[index].getName(), fieldTypes[index]);
            }
        } catch (ReflectiveOperationException e) {
            throw toUnchecked(e);
        }
        constructor.setAccessible(true);
    }

    /** Completes the codec. This is not part of the constructor, because a component may contain the record's own type. */
    void resolveComponents(Function<RecordComponent, TypeCodec> resolver) {
        RecordComponent[] components = constructor.getDeclaringClass().getRecordComponents();
        Arrays.setAll(codecs, index -> resolver.apply(components[index]));
    }

    @Override
    public void write(Object value, ByteSink sink) {
        for (int index = 0; index < fields.length; index++) {
            codecs[index].writeNullable(readField(value, index), sink);
        }
    }

    /** With exact types all fields share their machine code. Reflection generates code for each, which is seldom in the CPU's cache. */
    private @Nullable Object readField(Object value, int index) {
        VarHandle field = fields[index];
        Class<?> type = fieldTypes[index];
        if (type == int.class) {
            return (int) field.get(value);
        }
        if (type == long.class) {
            return (long) field.get(value);
        }
        if (type == boolean.class) {
            return (boolean) field.get(value);
        }
        return field.get(value);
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
