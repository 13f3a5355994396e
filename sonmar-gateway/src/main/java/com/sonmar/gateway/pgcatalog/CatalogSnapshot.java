package com.sonmar.gateway.pgcatalog;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.sonmar.archive.Archive;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.gateway.schema.CatalogLookup;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.Roles;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemContext;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.binder.ExpressionDefinitions;
import com.sonmar.sql.binder.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that one statement sees. Statistics are those of the archive, so they lag by the tiering interval. */
record CatalogSnapshot(SystemContext context, SystemTables systemTables, Archive archive) {

    private static final int MAX_CONCURRENT_READS = 16;

    /** It omits the temporary relations of other sessions. */
    Stream<CatalogRelation> streamRelations() {
        String temporaryName = context.getSearchPath().temporaryName();
        return CatalogRelation.listRelations(context.getCatalog(), systemTables).stream()
                .filter(relation -> !relation.isTemporary() || relation.schema().equals(temporaryName));
    }

    Stream<CatalogRelation> streamTables() {
        return streamRelations().filter(CatalogRelation::isTable);
    }

    Stream<CatalogRelation> streamKeyedTables() {
        return streamRelations().filter(CatalogRelation::isKeyed);
    }

    /** A system table counts as a view. */
    Stream<CatalogRelation> streamViews() {
        return streamRelations().filter(relation -> !relation.isTable());
    }

    /** Returns null for a system table. pg_dump removes the last character, which is a semicolon. */
    @Nullable
    String formatViewDefinition(CatalogRelation relation) {
        if (relation.view() == null) {
            return null;
        }
        // With an empty search_path, pg_dump asks for definitions that depend on no session.
        return (context.getSearchPath().schemaNames().stream().allMatch(String::isEmpty)
                        ? ViewDefinition.formatDumpedQuery(relation.view(), createLookup())
                        : ViewDefinition.formatQuery(relation.view(), createLookup()))
                + ";";
    }

    String formatCondition(CatalogRelation table, RowPolicy policy) {
        TableDefinition definition =
                context.getCatalog().getTable(table.access().relationId()).definition();
        return "(" + ExpressionDefinitions.formatCondition(definition, policy.condition(), createLookup()) + ")";
    }

    CatalogLookup createLookup() {
        return new CatalogLookup(context.getCatalog(), systemTables, context.getSearchPath(), null);
    }

    Stream<Account> streamUsers() {
        return new Roles(context.getCatalog()).listRoles().stream();
    }

    /** A row of {@code pg_attrdef}. */
    record CatalogDefault(long oid, CatalogRelation table, Column column, ColumnDefault value) {}

    List<CatalogDefault> listDefaults() {
        List<CatalogDefault> defaults = new ArrayList<>();
        for (CatalogRelation table : streamTables().toList()) {
            Map<Integer, ColumnDefault> valuesByColumnId =
                    context.getCatalog().getColumnDefaults(table.access().relationId());
            for (Column column : table.columns()) {
                if (valuesByColumnId.get(column.id()) instanceof ColumnDefault value) {
                    defaults.add(new CatalogDefault(defaults.size() + 1, table, column, value));
                }
            }
        }
        return defaults;
    }

    /** Returns the text of a column's default. */
    @Nullable
    String findDefault(CatalogRelation relation, Column column) {
        return context.getCatalog()
                                .getColumnDefaults(relation.access().relationId())
                                .get(column.id())
                        instanceof ColumnDefault value
                ? ExpressionDefinitions.formatDefault(column, value, createLookup())
                : null;
    }

    String getRoleName(long roleId) {
        return new Roles(context.getCatalog()).getRoleName(roleId);
    }

    String getOwnerName(CatalogRelation relation) {
        return getRoleName(relation.access().ownerId());
    }

    long getSchemaOwnerId(String name) {
        return context.getCatalog().findSchema(name).map(Schema::ownerId).orElse(Account.ADMIN_ID);
    }

    /** Returns the OIDs of the system's and the users' schemas, by name. */
    Map<String, Long> mapSchemaOids() {
        Map<String, Long> oidsByName = new LinkedHashMap<>(ObjectIds.SCHEMAS);
        context.getCatalog()
                .getSchemas()
                .forEach(schema -> oidsByName.put(schema.name(), ObjectIds.forSchema(schema.id())));
        return oidsByName;
    }

    /** Returns the permissions of the selected roles. A policy may test them, so they are the latest, and not those of the cut. */
    List<Permissions> listPermissions(Predicate<Account> isIncluded) {
        Catalog latest = context.getPermissions().catalog();
        return new Roles(latest)
                .listRoles().stream()
                        .filter(isIncluded)
                        .map(role -> Permissions.forRole(role, latest))
                        .toList();
    }

    /** Returns {@code statistic} of each table's snapshot, by OID. */
    Map<Long, Long> readStatistics(Function<SnapshotTotals, Long> statistic) {
        Catalog catalog = context.getCut().getCatalog();
        return catalog.getTables().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        table -> Map.entry(
                                ObjectIds.forRelation(table.definition().id()),
                                archive.loadSnapshot(table)
                                        .findTotals()
                                        .map(statistic)
                                        .orElse(0L))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** A user's privileges on a relation, under PostgreSQL's names. */
    record Grant(User user, CatalogRelation relation, List<String> privileges) {}

    Stream<Grant> streamGrants(Predicate<Account> isIncluded) {
        List<Permissions> users = listPermissions(isIncluded);
        return streamRelations()
                .flatMap(relation -> users.stream()
                        .map(permissions ->
                                new Grant(permissions.user(), relation, listPrivileges(permissions, relation))))
                .filter(grant -> !grant.privileges().isEmpty());
    }

    private static List<String> listPrivileges(Permissions permissions, CatalogRelation relation) {
        long id = relation.access().relationId();
        if (!relation.isTable()) {
            return relation.view() == null || canRead(permissions, id) ? List.of("SELECT") : List.of();
        }
        return Arrays.stream(Privilege.values())
                .filter(privilege -> permissions.hasPrivilege(id, privilege))
                .flatMap(privilege -> switch (privilege) {
                    case READ -> Stream.of("SELECT");
                    case WRITE -> Stream.of("INSERT", "UPDATE", "DELETE");
                    case ADMIN -> Stream.of("TRUNCATE");
                    case CREATE, USAGE, TEMPORARY -> Stream.<String>empty();
                })
                .toList();
    }

    /** A view needs its own privilege, or that of every relation that it reads. */
    private static boolean canRead(Permissions permissions, long relationId) {
        Catalog catalog = permissions.catalog();
        Traverser<Long> sources = Traverser.forGraph(id -> catalog.findView(id).stream()
                .filter(_ -> !permissions.hasPrivilege(id, Privilege.READ))
                .flatMap(view -> view.sources().values().stream())
                .map(CatalogObject.Source::relationId)
                .toList());
        return Streams.stream(sources.breadthFirst(relationId))
                .allMatch(id -> catalog.findTable(id).isEmpty() || permissions.hasPrivilege(id, Privilege.READ));
    }
}
