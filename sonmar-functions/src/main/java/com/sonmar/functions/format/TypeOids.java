package com.sonmar.functions.format;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How types are identified in PostgreSQL's protocol and catalog. */
public final class TypeOids {
    public static final DataType NAME = DataType.ofCatalogString(19, 63);
    public static final DataType CHAR = DataType.ofCatalogString(18, 1);
    /** The name of a function, or "-" for none. */
    public static final DataType REGPROC = DataType.ofCatalogString(24, 0);

    public static final int MODIFIER_OFFSET = 4;

    private static final int VARIABLE_LENGTH = -1;

    private static final int INT2VECTOR_OID = 22;
    private static final int OIDVECTOR_OID = 30;
    private static final int NAME_ARRAY_OID = 1003;
    private static final Map<Integer, DataType> TYPES_BY_OID = indexTypes();

    private TypeOids() {}

    private record Entry(int oid, int arrayOid, int length) {}

    /** Returns whether {@code type} is a result of {@link DataType#ofCatalogString}. */
    public static boolean isCatalogString(DataType type) {
        return type.kind() == TypeKind.VARCHAR && type.scale() != 0;
    }

    public static int getOid(DataType type) {
        if (isCatalogString(type)) {
            return type.scale();
        }
        if (NAME.equals(type.elementType())) {
            return NAME_ARRAY_OID;
        }
        if (type.elementType() != null && type.getLowerBound() == 0) {
            return type.elementType().equals(DataType.OID) ? OIDVECTOR_OID : INT2VECTOR_OID;
        }
        return type.elementType() == null
                ? getEntry(type.kind()).oid()
                : getEntry(type.elementType().kind()).arrayOid();
    }

    /** Returns the type of a value sent with {@code oid}, or null if Sonmar has none. OID 0 means unspecified. */
    public static @Nullable DataType findType(int oid) {
        return TYPES_BY_OID.get(oid);
    }

    /** Returns {@code typname}. */
    public static String getTypeName(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> "bool";
            case SMALLINT -> "int2";
            case INTEGER -> "int4";
            case BIGINT -> "int8";
            case REAL -> "float4";
            case DOUBLE -> "float8";
            case VARCHAR -> type.equals(NAME) ? "name" : type.equals(CHAR) ? "char" : "varchar";
            case ARRAY -> "_" + getTypeName(Objects.requireNonNull(type.elementType()));
            default -> type.kind().name().toLowerCase(Locale.ROOT);
        };
    }

    /** Returns {@code atttypmod}. */
    public static int getTypeModifier(DataType type) {
        if (type.elementType() instanceof DataType elementType) {
            return getTypeModifier(elementType);
        }
        if (type.precision() == 0 || isCatalogString(type)) {
            return -1;
        }
        return MODIFIER_OFFSET
                + (type.kind() == TypeKind.NUMERIC ? type.precision() << Short.SIZE | type.scale() : type.precision());
    }

    /** Returns {@code typlen}. */
    public static int getTypeLength(DataType type) {
        return type.equals(NAME) ? NAME.precision() + 1 : getEntry(type.kind()).length();
    }

    private static Entry getEntry(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN -> new Entry(16, 1000, 1);
            case SMALLINT -> new Entry(21, 1005, 2);
            case INTEGER -> new Entry(23, 1007, 4);
            case BIGINT -> new Entry(20, 1016, 8);
            case REAL -> new Entry(700, 1021, 4);
            case DOUBLE -> new Entry(701, 1022, 8);
            case NUMERIC -> new Entry(1700, 1231, VARIABLE_LENGTH);
            case TEXT -> new Entry(25, 1009, VARIABLE_LENGTH);
            case VARCHAR -> new Entry(1043, 1015, VARIABLE_LENGTH);
            case DATE -> new Entry(1082, 1182, 4);
            case TIME -> new Entry(1083, 1183, 8);
            case TIMESTAMP -> new Entry(1114, 1115, 8);
            case TIMESTAMPTZ -> new Entry(1184, 1185, 8);
            case INTERVAL -> new Entry(1186, 1187, 16);
            case UUID -> new Entry(2950, 2951, 16);
            case BYTEA -> new Entry(17, 1001, VARIABLE_LENGTH);
            case JSONB -> new Entry(3802, 3807, VARIABLE_LENGTH);
            case JSON -> new Entry(114, 199, VARIABLE_LENGTH);
            case OID -> new Entry(26, 1028, 4);
            case REGCLASS -> new Entry(2205, 2210, 4);
            case REGTYPE -> new Entry(2206, 2211, 4);
            case REGNAMESPACE -> new Entry(4089, 4090, 4);
            case REGROLE -> new Entry(4096, 4097, 4);
            case ARRAY -> new Entry(2277, 0, VARIABLE_LENGTH);
            case UNKNOWN -> new Entry(705, 0, -2);
        };
    }

    private static Map<Integer, DataType> indexTypes() {
        Map<Integer, DataType> types = new HashMap<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind != TypeKind.ARRAY) {
                types.put(getEntry(kind).oid(), DataType.of(kind));
                types.put(getEntry(kind).arrayOid(), DataType.ofArray(DataType.of(kind)));
            }
        }
        types.put(0, DataType.UNKNOWN);
        types.put(getOid(NAME), DataType.TEXT);
        return Map.copyOf(types);
    }
}
