package com.sonmar.gateway.pgcatalog;

import com.google.common.collect.ImmutableMap;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.gateway.security.User;
import java.util.Map;
import java.util.Objects;

/** The OIDs of objects. Those that clients hard-code are PostgreSQL's. */
final class ObjectIds {
    static final long DATABASE = 5;
    /** The built-in user, which owns the system objects. */
    static final long OWNER = 10;

    static final long HEAP_ACCESS_METHOD = 2;
    static final long BTREE_ACCESS_METHOD = 403;
    static final long DEFAULT_COLLATION = 100;
    static final long DEFAULT_TABLESPACE = 1663;
    static final long PG_CLASS = 1259;
    static final long PG_ATTRDEF = 2604;
    static final long PG_CONSTRAINT = 2606;
    static final long PG_NAMESPACE = 2615;
    static final long PG_REWRITE = 2618;
    static final long PG_EXTENSION = 3079;

    /** Below the first user object, so that pg_dump takes it for built in. */
    static final long SYSTEM_EXTENSION = 11_997;

    static final Map<String, Long> SCHEMAS =
            ImmutableMap.of("pg_catalog", 11L, "public", 2200L, "information_schema", 11_998L, "sonmar", 11_999L);

    private static final Map<String, Long> CATALOGS = Map.ofEntries(
            Map.entry("pg_type", 1247L),
            Map.entry("pg_attribute", 1249L),
            Map.entry("pg_proc", 1255L),
            Map.entry("pg_class", PG_CLASS),
            Map.entry("pg_database", 1262L),
            Map.entry("pg_attrdef", PG_ATTRDEF),
            Map.entry("pg_constraint", PG_CONSTRAINT),
            Map.entry("pg_index", 2610L),
            Map.entry("pg_namespace", PG_NAMESPACE),
            Map.entry("pg_rewrite", PG_REWRITE),
            Map.entry("pg_extension", PG_EXTENSION));
    private static final long FIRST_SYSTEM_TABLE = 12_000;
    private static final long FIRST_USER_OBJECT = 16_384;

    private ObjectIds() {}

    static long forSchema(String name) {
        return Objects.requireNonNull(SCHEMAS.get(name), name);
    }

    static long forSchema(long id) {
        return id == Schema.PUBLIC.id() ? forSchema(Schema.PUBLIC.name()) : forRelation(id);
    }

    static long forSystemTable(String name, int index) {
        return CATALOGS.getOrDefault(name, FIRST_SYSTEM_TABLE + index);
    }

    /** Returns the OID of a table or view. The next one is that of a table's primary key, or of a view's rule. */
    static long forRelation(long id) {
        return FIRST_USER_OBJECT + 2 * id;
    }

    static long forUser(long id) {
        return id == User.ADMIN.id() ? OWNER : forRelation(id);
    }

    static long getCollation(DataType type) {
        TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
        return kind == TypeKind.TEXT || kind == TypeKind.VARCHAR ? DEFAULT_COLLATION : 0;
    }
}
