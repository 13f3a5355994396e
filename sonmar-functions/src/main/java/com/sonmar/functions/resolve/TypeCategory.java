package com.sonmar.functions.resolve;

import com.sonmar.common.type.TypeKind;
import java.util.UUID;

/** PostgreSQL's type categories, which steer the choice of an overload or a common type. */
public enum TypeCategory {
    BOOLEAN,
    NUMBER,
    STRING,
    DATETIME,
    TIMESPAN,
    ARRAY,
    USER_DEFINED,
    UNKNOWN;

    public static TypeCategory of(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE ->
                NUMBER;
            case TEXT, VARCHAR -> STRING;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
            case INTERVAL -> TIMESPAN;
            case ARRAY -> ARRAY;
            case UUID, BYTEA, JSON, JSONB -> USER_DEFINED;
            case UNKNOWN -> UNKNOWN;
        };
    }

    /** Returns whether {@code kind} is the preferred type of its category. */
    public static boolean isPreferred(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN, DOUBLE, TEXT, TIMESTAMPTZ, INTERVAL -> true;
            default -> false;
        };
    }
}
