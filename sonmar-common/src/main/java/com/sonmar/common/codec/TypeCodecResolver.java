package com.sonmar.common.codec;

import com.google.common.primitives.Primitives;
import com.sonmar.common.collect.MemoizedFunction;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Derives the codecs of one message type and of all types that it contains. */
final class TypeCodecResolver {
    private static final int MAX_DEFINITION_COUNT = 1024;

    /** A table's definition is most of a typical request, so it is encoded and decoded only once. */
    private static final TypeCodec DEFINITION_CODEC = ScalarCodecs.createBytesCodec(
            TableDefinition.class,
            new MemoizedFunction<>(MAX_DEFINITION_COUNT, MessageCodec::encode),
            new MemoizedFunction<>(
                            MAX_DEFINITION_COUNT,
                            (ByteString encoded) -> MessageCodec.decode(encoded.bytes(), TableDefinition.class))
                    .compose(ByteString::new));

    private final Map<Type, TypeCodec> codecs = new HashMap<>(ScalarCodecs.BY_TYPE);
    private final List<String> structure = new ArrayList<>();

    TypeCodecResolver() {
        codecs.put(TableDefinition.class, DEFINITION_CODEC);
    }

    TypeCodec resolveCodec(Type declaredType) {
        Type type = declaredType instanceof Class<?> rawType ? Primitives.wrap(rawType) : declaredType;
        structure.add(type.getTypeName());
        TypeCodec codec = codecs.get(type);
        if (codec == null) {
            codec = createCodec(type);
            codecs.put(type, codec);
        }
        return codec;
    }

    /** Returns a hash of the names of all resolved types, components and enum constants. */
    int getStructureHash() {
        return structure.hashCode();
    }

    private TypeCodec createCodec(Type type) {
        return switch (type) {
            case Class<?> rawType when rawType.isRecord() -> createRecordCodec(rawType);
            case Class<?> rawType when rawType.isEnum() -> createEnumCodec(rawType);
            case Class<?> rawType when SealedTypeIntrospector.isSealedInterface(rawType) -> createUnionCodec(rawType);
            case Class<?> rawType
            when Object[].class.isAssignableFrom(rawType) -> createArrayCodec(rawType.componentType());
            case ParameterizedType generic
            when generic.getRawType() == List.class ->
                createCollectionCodec(generic.getActualTypeArguments()[0], ArrayList::new);
            case ParameterizedType generic
            when generic.getRawType() == Set.class ->
                createCollectionCodec(generic.getActualTypeArguments()[0], LinkedHashSet::newLinkedHashSet);
            case ParameterizedType generic when generic.getRawType() == Map.class -> createMapCodec(generic);
            default ->
                ScalarCodecs.createBytesCodec(
                        Object.class,
                        value -> MessageCodec.encodeAs(value, type),
                        bytes -> MessageCodec.decodeAs(bytes, type));
        };
    }

    private TypeCodec createRecordCodec(Class<?> type) {
        RecordCodec codec = new RecordCodec(type);
        codecs.put(type, codec);
        codec.resolveComponents(this::resolveComponent);
        return codec;
    }

    private TypeCodec resolveComponent(RecordComponent component) {
        structure.add(component.getName());
        if (component.isAnnotationPresent(Interned.class)) {
            structure.add(Interned.class.getName());
            return new InterningCodec(resolveCodec(component.getGenericType()));
        }
        return component.getDeclaringRecord() == Value.class && component.getType() == Object.class
                ? ScalarCodecs.BOXED_VALUE
                : resolveCodec(component.getGenericType());
    }

    private TypeCodec createEnumCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        Arrays.stream(constants).forEach(constant -> structure.add(((Enum<?>) constant).name()));
        return TypeCodec.of(
                Object.class,
                (sink, constant) -> ScalarCodecs.writeVarint(sink, ((Enum<?>) constant).ordinal()),
                source -> constants[(int) ScalarCodecs.readVarint(source)]);
    }

    private TypeCodec createUnionCodec(Class<?> type) {
        Class<?>[] members = type.getPermittedSubclasses();
        TypeCodec[] memberCodecs =
                Arrays.stream(members).map(this::resolveCodec).toArray(TypeCodec[]::new);
        return TypeCodec.of(
                Object.class,
                (sink, value) -> {
                    int index = 0;
                    while (!members[index].isInstance(value)) {
                        index++;
                    }
                    ScalarCodecs.writeVarint(sink, index);
                    memberCodecs[index].write(value, sink);
                },
                source -> memberCodecs[(int) ScalarCodecs.readVarint(source)].read(source));
    }

    private TypeCodec createArrayCodec(Class<?> elementType) {
        TypeCodec listCodec = createCollectionCodec(elementType, ArrayList::new);
        Object[] emptyArray = (Object[]) Array.newInstance(elementType, 0);
        return TypeCodec.of(
                Object[].class,
                (sink, elements) -> listCodec.write(Arrays.asList(elements), sink),
                source -> ((List<?>) listCodec.read(source)).toArray(emptyArray));
    }

    private TypeCodec createCollectionCodec(Type elementType, IntFunction<Collection<@Nullable Object>> factory) {
        TypeCodec elementCodec = resolveCodec(elementType);
        return TypeCodec.of(
                Object.class,
                (sink, value) -> {
                    // The copy keeps the count and the elements of a concurrent collection consistent.
                    Object[] elements = ((Collection<?>) value).toArray();
                    ScalarCodecs.writeVarint(sink, elements.length);
                    for (Object element : elements) {
                        elementCodec.writeNullable(element, sink);
                    }
                },
                source -> {
                    int length = ScalarCodecs.readLength(source);
                    Collection<@Nullable Object> elements = factory.apply(length);
                    for (int index = 0; index < length; index++) {
                        elements.add(elementCodec.readNullable(source));
                    }
                    return elements;
                });
    }

    private TypeCodec createMapCodec(ParameterizedType type) {
        TypeCodec keyCodec = resolveCodec(type.getActualTypeArguments()[0]);
        TypeCodec valueCodec = resolveCodec(type.getActualTypeArguments()[1]);
        return TypeCodec.of(
                Object.class,
                (sink, map) -> {
                    List<Map.Entry<?, ?>> entries = new ArrayList<>(((Map<?, ?>) map).entrySet());
                    ScalarCodecs.writeVarint(sink, entries.size());
                    for (Map.Entry<?, ?> entry : entries) {
                        keyCodec.write(entry.getKey(), sink);
                        valueCodec.writeNullable(entry.getValue(), sink);
                    }
                },
                source -> {
                    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
                    for (int count = ScalarCodecs.readLength(source); count > 0; count--) {
                        map.put(keyCodec.read(source), valueCodec.readNullable(source));
                    }
                    return map;
                });
    }
}
