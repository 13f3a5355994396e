package com.sonmar.gateway.pgcatalog;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.resolve.TypeCategory;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** The rows of {@code pg_type}: every scalar type and its array type. */
final class TypeRows {
    /** The kinds whose input and output functions have an underscore after the type's name. */
    private static final Set<TypeKind> SEPARATED_KINDS = EnumSet.of(
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.NUMERIC,
            TypeKind.UUID,
            TypeKind.JSON,
            TypeKind.JSONB);

    private TypeRows() {}

    static Stream<DataType> streamTypes() {
        return Arrays.stream(TypeKind.values())
                .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
                .map(DataType::of)
                .flatMap(type -> Stream.of(type, DataType.ofArray(type)));
    }

    static Stream<CatalogRow> listTypes() {
        return Stream.concat(streamTypes(), Stream.of(TypeOids.NAME)).map(type -> {
            DataType element = type.elementType();
            String functionPrefix = element != null
                    ? "array_"
                    : TypeOids.getTypeName(type) + (SEPARATED_KINDS.contains(type.kind()) ? "_" : "");
            return new CatalogRow()
                    .withZeroDefaults()
                    .set("oid", TypeOids.getOid(type))
                    .set("typname", TypeOids.getTypeName(type))
                    .set("typnamespace", ObjectIds.forSchema("pg_catalog"))
                    .set("typowner", ObjectIds.OWNER)
                    .set("typlen", TypeOids.getTypeLength(type))
                    .set("typtype", "b")
                    .set("typcategory", getCategoryCode(type.kind()))
                    .set("typispreferred", TypeCategory.isPreferred(type.kind()))
                    .set("typisdefined", true)
                    .set("typdelim", ",")
                    .set("typelem", element == null ? 0 : TypeOids.getOid(element))
                    .set(
                            "typarray",
                            element == null && !type.equals(TypeOids.NAME)
                                    ? TypeOids.getOid(DataType.ofArray(type))
                                    : 0)
                    .set("typinput", functionPrefix + "in")
                    .set("typoutput", functionPrefix + "out")
                    .set("typreceive", functionPrefix + "recv")
                    .set("typsend", functionPrefix + "send")
                    .set("typstorage", getStorage(type))
                    .set("typtypmod", -1)
                    .set("typcollation", ObjectIds.getCollation(type));
        });
    }

    static String getStorage(DataType type) {
        return type.kind() == TypeKind.NUMERIC ? "m" : TypeOids.getTypeLength(type) < 0 ? "x" : "p";
    }

    private static char getCategoryCode(TypeKind kind) {
        return TypeCategory.of(kind).name().charAt(0);
    }
}
