package com.sonmar.functions.format;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How types are identified in PostgreSQL's protocol and catalog. */
public final class TypeOids {
    private static final int VARIABLE_LENGTH = -1;
    private static final int MODIFIER_OFFSET = 4;
    private static final Map<Integer, DataType> TYPES_BY_OID = indexTypes();

    private TypeOids() {}

    private record Entry(int oid, int arrayOid, int length) {}

    public static int getOid(DataType type) {
        return type.elementType() == null
                ? getEntry(type.kind()).oid()
                : getEntry(type.elementType().kind()).arrayOid();
    }

    /** Returns the type of a value sent with {@code oid}, or null if Sonmar has none. OID 0 means unspecified. */
    public static @Nullable DataType findType(int oid) {
        return TYPES_BY_OID.get(oid);
    }

    /** Returns {@code atttypmod}. */
    public static int getTypeModifier(DataType type) {
        if (type.precision() == 0) {
            return -1;
        }
        return MODIFIER_OFFSET
                + (type.kind() == TypeKind.NUMERIC ? type.precision() << Short.SIZE | type.scale() : type.precision());
    }

    /** Returns {@code typlen}. */
    public static int getTypeLength(DataType type) {
        return getEntry(type.kind()).length();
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
        return Map.copyOf(types);
    }
}
