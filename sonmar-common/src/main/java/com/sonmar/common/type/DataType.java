package com.sonmar.common.type;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the digits of {@code numeric(p,s)} or the length of {@code varchar(n)}; 0 if unconstrained
 * @param elementType present for arrays only
 * @param refusesRounding whether a {@code numeric} whose scale was derived, and not declared, refuses a value with more decimals
 */
public record DataType(
        TypeKind kind,
        int precision,
        int scale,
        @Nullable DataType elementType,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean refusesRounding) {
    public static final int MAX_LONG_PRECISION = 18;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);
    public static final DataType TEXT = of(TypeKind.TEXT);
    public static final DataType VARCHAR = of(TypeKind.VARCHAR);
    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIME = of(TypeKind.TIME);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UUID = of(TypeKind.UUID);
    public static final DataType BYTEA = of(TypeKind.BYTEA);
    public static final DataType JSONB = of(TypeKind.JSONB);
    public static final DataType JSON = of(TypeKind.JSON);
    public static final DataType OID = of(TypeKind.OID);
    public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

    public DataType(TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
        this(kind, precision, scale, elementType, false);
    }

    public static DataType of(TypeKind kind) {
        return new DataType(kind, 0, 0, null);
    }

    public static DataType ofNumeric(int precision, int scale) {
        return new DataType(TypeKind.NUMERIC, precision, scale, null);
    }

    public static DataType ofVarchar(int length) {
        return new DataType(TypeKind.VARCHAR, length, 0, null);
    }

    public static DataType ofArray(DataType elementType) {
        return new DataType(TypeKind.ARRAY, 0, 0, elementType);
    }

    /** Returns {@code int2vector} or {@code oidvector}: an array of the catalogs whose indexes are shifted by its scale, so that they start at 0. */
    public static DataType ofCatalogVector(DataType elementType) {
        return new DataType(TypeKind.ARRAY, 0, -1, elementType);
    }

    /** Returns a string type that clients see as the catalog type with {@code oid}, such as {@code name}. Its scale holds the OID. */
    public static DataType ofCatalogString(int oid, int maxLength) {
        return new DataType(TypeKind.VARCHAR, maxLength, oid, null);
    }

    /** Returns the index of the first element of an array. */
    public int getLowerBound() {
        return 1 + scale;
    }

    public Representation getRepresentation() {
        return switch (kind) {
            case BOOLEAN,
                    SMALLINT,
                    INTEGER,
                    BIGINT,
                    DATE,
                    TIME,
                    TIMESTAMP,
                    TIMESTAMPTZ,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGNAMESPACE,
                    REGROLE -> Representation.LONG;
            case REAL, DOUBLE -> Representation.DOUBLE;
            case TEXT, VARCHAR, UUID, BYTEA, JSON, JSONB, UNKNOWN -> Representation.BYTES;
            case INTERVAL, ARRAY -> Representation.OBJECT;
            case NUMERIC ->
                precision > 0 && precision <= MAX_LONG_PRECISION ? Representation.LONG : Representation.OBJECT;
        };
    }

    @Override
    public String toString() {
        if (elementType != null) {
            return elementType + "[]";
        }
        if (precision == 0) {
            return kind.getSqlName();
        }
        return kind.getSqlName() + "(" + precision + (kind == TypeKind.NUMERIC ? "," + scale : "") + ")";
    }
}
