package com.sonmar.gateway.pgcatalog;

import static com.sonmar.gateway.pgcatalog.PostgresCatalog.DATABASE_NAME;

import com.google.common.collect.Streams;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.TypeOids;
import java.util.stream.Stream;

/** The rows of {@code information_schema}. */
final class InformationSchemaRows {
    private static final int MAX_TEXT_BYTES = 1 << 30;

    private InformationSchemaRows() {}

    static Stream<CatalogRow> listSchemas(CatalogSnapshot snapshot) {
        return snapshot.mapSchemaOids().keySet().stream()
                .map(name -> new CatalogRow()
                        .set("catalog_name", DATABASE_NAME)
                        .set("schema_name", name)
                        .set("schema_owner", snapshot.getRoleName(snapshot.getSchemaOwnerId(name))));
    }

    static Stream<CatalogRow> listTables(CatalogSnapshot snapshot) {
        return snapshot.streamRelations()
                .map(relation -> createRow(relation)
                        .set(
                                "table_type",
                                relation.isTemporary() ? "LOCAL TEMPORARY" : relation.isTable() ? "BASE TABLE" : "VIEW")
                        .set("is_insertable_into", toYesOrNo(relation.isTable()))
                        .set("is_typed", "NO"));
    }

    static Stream<CatalogRow> listViews(CatalogSnapshot snapshot) {
        return snapshot.streamViews()
                .map(view -> createRow(view)
                        .set("view_definition", snapshot.formatViewDefinition(view))
                        .set("check_option", "NONE")
                        .set("is_updatable", "NO")
                        .set("is_insertable_into", "NO")
                        .set("is_trigger_updatable", "NO")
                        .set("is_trigger_deletable", "NO")
                        .set("is_trigger_insertable_into", "NO"));
    }

    static Stream<CatalogRow> listColumns(CatalogSnapshot snapshot) {
        return snapshot.streamRelations()
                .flatMap(relation -> relation.columns().stream()
                        .map(column -> describeType(createRow(relation), column.type())
                                .set("column_name", column.name())
                                .set("ordinal_position", column.id())
                                .set("column_default", snapshot.findDefault(relation, column))
                                .set("is_nullable", toYesOrNo(column.nullable()))
                                .set("dtd_identifier", column.id())
                                .set("is_self_referencing", "NO")
                                .set("is_identity", "NO")
                                .set("identity_cycle", "NO")
                                .set("is_generated", "NEVER")
                                .set("is_updatable", toYesOrNo(relation.isTable()))));
    }

    static Stream<CatalogRow> listConstraints(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables()
                .map(table -> createKeyRow(table)
                        .set("constraint_type", "PRIMARY KEY")
                        .set("is_deferrable", "NO")
                        .set("initially_deferred", "NO")
                        .set("enforced", "YES"));
    }

    static Stream<CatalogRow> listConstraintColumns(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables().flatMap(InformationSchemaRows::createKeyColumnRows);
    }

    static Stream<CatalogRow> listKeyColumns(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables()
                .flatMap(table -> Streams.mapWithIndex(
                        createKeyColumnRows(table), (row, index) -> row.set("ordinal_position", index + 1)));
    }

    static Stream<CatalogRow> listPrivileges(CatalogSnapshot snapshot) {
        return snapshot.streamGrants(_ -> true)
                .flatMap(grant -> grant.privileges().stream()
                        .map(privilege -> createRow(grant.relation())
                                .set("grantor", snapshot.getOwnerName(grant.relation()))
                                .set("grantee", grant.user().name())
                                .set("privilege_type", privilege)
                                .set(
                                        "is_grantable",
                                        toYesOrNo(grant.privileges().contains("TRUNCATE")))
                                .set("with_hierarchy", toYesOrNo(privilege.equals("SELECT")))));
    }

    private static CatalogRow describeType(CatalogRow row, DataType type) {
        Integer precision = type.precision() == 0 ? null : type.precision();
        row.set(
                        "data_type",
                        type.kind() == TypeKind.ARRAY ? "ARRAY" : type.kind().getSqlName())
                .set("udt_catalog", DATABASE_NAME)
                .set("udt_schema", "pg_catalog")
                .set("udt_name", TypeOids.getTypeName(type));
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT ->
                row.set("numeric_precision", Byte.SIZE * TypeOids.getTypeLength(type))
                        .set("numeric_precision_radix", 2)
                        .set("numeric_scale", 0);
            case REAL, DOUBLE ->
                row.set("numeric_precision", type.kind() == TypeKind.REAL ? Float.PRECISION : Double.PRECISION)
                        .set("numeric_precision_radix", 2);
            case NUMERIC ->
                row.set("numeric_precision", precision)
                        .set("numeric_precision_radix", 10)
                        .set("numeric_scale", precision == null ? null : type.scale());
            case TEXT, VARCHAR ->
                row.set("character_maximum_length", precision)
                        .set("character_octet_length", precision == null ? MAX_TEXT_BYTES : 4 * precision);
            case DATE -> row.set("datetime_precision", 0);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> row.set("datetime_precision", 6);
            default -> row;
        };
    }

    private static Stream<CatalogRow> createKeyColumnRows(CatalogRelation table) {
        return table.getKeyColumns().stream().map(column -> createKeyRow(table).set("column_name", column.name()));
    }

    private static CatalogRow createKeyRow(CatalogRelation table) {
        return createRow(table)
                .set("constraint_catalog", DATABASE_NAME)
                .set("constraint_schema", table.schema())
                .set("constraint_name", table.getKeyName());
    }

    private static CatalogRow createRow(CatalogRelation relation) {
        return new CatalogRow()
                .set("table_catalog", DATABASE_NAME)
                .set("table_schema", relation.schema())
                .set("table_name", relation.name());
    }

    private static String toYesOrNo(boolean condition) {
        return condition ? "YES" : "NO";
    }
}
