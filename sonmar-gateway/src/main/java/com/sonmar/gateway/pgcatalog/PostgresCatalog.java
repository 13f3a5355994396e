package com.sonmar.gateway.pgcatalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import com.sonmar.archive.Archive;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.gateway.system.SystemContext;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.CatalogMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The schemas {@code pg_catalog} and {@code information_schema}, and the data of the functions that read them. */
public record PostgresCatalog(SystemTables systemTables, Archive archive) {
    public static final String DATABASE_NAME = "sonmar";

    private static final Pattern TABLE = Pattern.compile("(\\w+\\.(\\w+)) \\(([^)]+)\\);");
    private static final Map<String, MatchResult> DECLARATIONS_BY_NAME = readDeclarations();

    /** Returns whether {@code pg_catalog} has a table called {@code name}. */
    public static boolean hasCatalogTable(String name) {
        return name.startsWith("pg_") && DECLARATIONS_BY_NAME.containsKey("pg_catalog." + name);
    }

    private static Map<String, MatchResult> readDeclarations() {
        try {
            String text = Resources.toString(
                    Resources.getResource(PostgresCatalog.class, "catalog-columns.txt"), StandardCharsets.UTF_8);
            return Maps.uniqueIndex(TABLE.matcher(text).results().iterator(), table -> table.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void registerTables() {
        DECLARATIONS_BY_NAME.forEach((qualifiedName, table) -> registerTable(
                qualifiedName,
                table.group(2),
                Splitter.on(',').trimResults().withKeyValueSeparator(' ').split(table.group(3))));
    }

    /** {@code isIncluded} selects the roles of a map that {@link CatalogMap#isKeyedByRole}. */
    public Value readMap(CatalogMap map, SystemContext context, Predicate<Account> isIncluded) {
        return new CatalogMapBuilder(new CatalogSnapshot(context, systemTables, archive)).buildValue(map, isIncluded);
    }

    private void registerTable(String qualifiedName, String name, Map<String, String> typesByColumn) {
        SystemTable<CatalogRow> table = new SystemTable<>(qualifiedName, context -> {
            List<CatalogRow> rows = new ArrayList<>();
            listRows(name, new CatalogSnapshot(context, systemTables, archive)).forEach(row -> {
                context.reserveBytes(row.estimateBytes());
                rows.add(row);
            });
            checkState(
                    rows.isEmpty()
                            || typesByColumn
                                    .keySet()
                                    .containsAll(rows.getFirst().getColumnNames()),
                    "a row of %s sets an unknown column",
                    qualifiedName);
            return rows;
        });
        typesByColumn.forEach((columnName, type) -> {
            Column column = new Column(
                    0, columnName, type.equals("regproc") ? TypeOids.REGPROC : SqlParser.parseType(type), true);
            table.addColumn(columnName, column.type(), row -> row.getValue(column));
        });
        systemTables.register(table);
    }

    /** The tables that are not named describe objects that Sonmar does not have. */
    private static Stream<CatalogRow> listRows(String name, CatalogSnapshot snapshot) {
        return switch (name) {
            case "pg_attrdef" -> RelationRows.listDefaults(snapshot);
            case "pg_attribute" -> RelationRows.listAttributes(snapshot);
            case "pg_class" -> RelationRows.listClasses(snapshot);
            case "pg_constraint" -> RelationRows.listConstraints(snapshot);
            case "pg_description" -> RelationRows.listDescriptions(snapshot);
            case "pg_index" -> RelationRows.listIndexes(snapshot);
            case "pg_indexes" -> RelationRows.listIndexDefinitions(snapshot);
            case "pg_matviews" -> RelationRows.listMaterializedViews(snapshot);
            case "pg_stat_user_tables" -> RelationRows.listTableStatistics(snapshot);
            case "pg_tables" -> RelationRows.listTables(snapshot);
            case "pg_views" -> RelationRows.listViews(snapshot);
            case "pg_depend" -> DependencyRows.listDependencies(snapshot);
            case "pg_extension" -> DependencyRows.listExtensions();
            case "pg_rewrite" -> DependencyRows.listRules(snapshot);
            case "pg_type" -> TypeRows.listTypes();
            case "pg_am" -> ServerRows.listAccessMethods();
            case "pg_collation" -> ServerRows.listCollations();
            case "pg_cursors" -> ServerRows.listCursors(snapshot);
            case "pg_database" -> ServerRows.listDatabases();
            case "pg_namespace" -> ServerRows.listSchemas(snapshot);

            case "pg_settings" -> ServerRows.listSettings(snapshot);
            case "pg_stat_activity" -> ServerRows.listSessions(snapshot);
            case "pg_tablespace" -> ServerRows.listTablespaces();
            case "pg_timezone_names" -> ServerRows.listTimeZones(snapshot);
            case "pg_auth_members" -> AccessRows.listMemberships(snapshot);
            case "pg_db_role_setting" -> AccessRows.listRoleSettings(snapshot);
            case "pg_default_acl" -> AccessRows.listDefaultGrants(snapshot);
            case "pg_policies" -> AccessRows.listPolicyDefinitions(snapshot);
            case "pg_policy" -> AccessRows.listPolicies(snapshot);
            case "pg_roles" -> AccessRows.listRoles(snapshot);
            case "pg_user" -> AccessRows.listUsers(snapshot);
            case "columns" -> InformationSchemaRows.listColumns(snapshot);
            case "constraint_column_usage" -> InformationSchemaRows.listConstraintColumns(snapshot);
            case "key_column_usage" -> InformationSchemaRows.listKeyColumns(snapshot);
            case "schemata" -> InformationSchemaRows.listSchemas(snapshot);
            case "table_constraints" -> InformationSchemaRows.listConstraints(snapshot);
            case "table_privileges", "role_table_grants" -> InformationSchemaRows.listPrivileges(snapshot);
            case "tables" -> InformationSchemaRows.listTables(snapshot);
            case "views" -> InformationSchemaRows.listViews(snapshot);
            default -> Stream.empty();
        };
    }
}
