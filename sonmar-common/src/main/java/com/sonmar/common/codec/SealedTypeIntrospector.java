package com.sonmar.common.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tags each member of a sealed interface with its simple name, so that messages need no annotations. */
final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1L;
    private static final JsonTypeInfo.Value TAGGED =
            JsonTypeInfo.Value.from(Tagged.class.getAnnotation(JsonTypeInfo.class));

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
    private interface Tagged {}

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated annotated) {
        if (annotated instanceof AnnotatedClass type
                && (isSealedInterface(type.getRawType())
                        || Arrays.stream(type.getRawType().getInterfaces())
                                .anyMatch(SealedTypeIntrospector::isSealedInterface))) {
            return TAGGED;
        }
        return super.findPolymorphicTypeInfo(config, annotated);
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
        if (annotated instanceof AnnotatedClass type && isSealedInterface(type.getRawType())) {
            return Arrays.stream(type.getRawType().getPermittedSubclasses())
                    .map(NamedType::new)
                    .toList();
        }
        return super.findSubtypes(annotated);
    }

    static boolean isSealedInterface(Class<?> type) {
        return type.isSealed() && type.isInterface() && type.getName().startsWith("com.sonmar.");
    }
}
