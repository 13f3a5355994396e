package com.sonmar.common.type;

/** A SQL type without its modifiers. */
public enum TypeKind {
    /** 0 or 1. */
    BOOLEAN("boolean"),
    SMALLINT("smallint"),
    INTEGER("integer"),
    BIGINT("bigint"),
    /** A float, widened to a double. */
    REAL("real"),
    DOUBLE("double precision"),
    /** The unscaled value if the precision is 1 to 18; otherwise a BigDecimal whose scale is the display scale. */
    NUMERIC("numeric"),
    /** UTF-8. */
    TEXT("text"),
    VARCHAR("character varying"),
    /** Days since 1970-01-01. */
    DATE("date"),
    /** Microseconds since midnight. */
    TIME("time without time zone"),
    /** Microseconds since 1970-01-01 00:00. */
    TIMESTAMP("timestamp without time zone"),
    /** Microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ("timestamp with time zone"),
    INTERVAL("interval"),
    /** 16 bytes, most significant first. */
    UUID("uuid"),
    BYTEA("bytea"),
    /** PostgreSQL's normalized output text, in UTF-8. */
    JSONB("jsonb"),
    /** A one-dimensional list of boxed elements, which may be null. */
    ARRAY("array"),
    /** The text of a literal or parameter whose type is not resolved yet. */
    UNKNOWN("unknown"),
    /** Valid JSON as it was written, in UTF-8. */
    JSON("json"),
    /** An unsigned 32-bit key of the system catalogs. */
    OID("oid"),
    /** An OID whose conversions from and to text use the object's name, as do those of the following kinds. */
    REGCLASS("regclass"),
    REGTYPE("regtype"),
    REGNAMESPACE("regnamespace"),
    REGROLE("regrole");

    private final String sqlName;

    TypeKind(String sqlName) {
        this.sqlName = sqlName;
    }

    public String getSqlName() {
        return sqlName;
    }

    public boolean isOidAlias() {
        return this == REGCLASS || this == REGTYPE || this == REGNAMESPACE || this == REGROLE;
    }

    /** Returns whether this is {@link #OID} or one of its aliases. */
    public boolean isOid() {
        return this == OID || isOidAlias();
    }
}
