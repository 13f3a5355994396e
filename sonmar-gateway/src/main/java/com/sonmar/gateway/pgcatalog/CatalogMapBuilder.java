package com.sonmar.gateway.pgcatalog;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;

import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.Roles;
import com.sonmar.sql.statement.CatalogMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the value of one {@link CatalogMap}. */
final class CatalogMapBuilder {
    private static final Map<DataType, String> TYPE_SYNONYMS =
            Map.of(DataType.INTEGER, "int", DataType.NUMERIC, "decimal", DataType.DOUBLE, "float");

    /** The tree's node, the two strings, and their positions in the array. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final CatalogSnapshot snapshot;
    private final Map<ByteString, ByteString> entries = new TreeMap<>();

    CatalogMapBuilder(CatalogSnapshot snapshot) {
        this.snapshot = snapshot;
    }

    /** A relation or an index. */
    private record ClassName(long oid, String schema, String name, boolean isVisible) {}

    Value buildValue(CatalogMap map, Predicate<Account> isIncluded) {
        switch (map) {
            case RELATION_OIDS ->
                streamClassNames().forEach(name -> {
                    putEntry(name.schema() + "\n" + name.name(), name.oid());
                    putEntry(name.name(), name.isVisible() ? name.oid() : null);
                });
            case RELATION_NAMES ->
                streamClassNames()
                        .forEach(name -> putEntry(
                                name.oid(),
                                (name.isVisible() ? "" : quoteIdentifier(name.schema()) + ".")
                                        + quoteIdentifier(name.name())));
            case RELATION_SIZES -> putSizes();
            case SCHEMA_OIDS -> snapshot.mapSchemaOids().forEach(this::putEntry);
            case SCHEMA_NAMES -> snapshot.mapSchemaOids().forEach((name, oid) -> putEntry(oid, name));
            case ROLE_OIDS ->
                snapshot.streamUsers().forEach(user -> putEntry(user.name(), ObjectIds.forUser(user.id())));
            case ROLE_NAMES ->
                snapshot.streamUsers().forEach(user -> putEntry(ObjectIds.forUser(user.id()), user.name()));
            case TYPE_OIDS -> TypeRows.streamTypes().forEach(this::putTypeNames);
            case COMMENTS ->
                snapshot.streamRelations()
                        .forEach(relation -> relation.comments()
                                .forEach((column, text) -> putEntry(relation.oid() + "/" + column, text)));
            case DEFINITIONS -> {
                snapshot.streamViews()
                        .forEach(view -> putEntry(view.oid() + "/view", snapshot.formatViewDefinition(view)));
                snapshot.streamKeyedTables().forEach(this::putKeyDefinitions);
            }
            case PRIVILEGES ->
                snapshot.streamGrants(isIncluded)
                        .forEach(grant -> putEntry(
                                ObjectIds.forUser(grant.user().id()) + "/"
                                        + grant.relation().oid(),
                                String.join(",", grant.privileges())));
            case SEARCH_PATH -> {
                SearchPath path = snapshot.context().getSearchPath();
                putEntry(
                        "names",
                        path.schemaNames().stream()
                                .filter(snapshot.mapSchemaOids()::containsKey)
                                .collect(Collectors.joining("\n")));
                putEntry("temporary", path.temporaryName());
            }
            case MEMBERSHIPS -> snapshot.listPermissions(isIncluded).forEach(this::putMemberships);
            case SCHEMA_PRIVILEGES -> snapshot.listPermissions(isIncluded).forEach(this::putSchemaPrivileges);
            case COLUMN_PRIVILEGES -> {
                List<CatalogRelation> relations = snapshot.streamRelations()
                        .filter(relation -> relation.isTable() || relation.view() != null)
                        .toList();
                snapshot.listPermissions(isIncluded)
                        .forEach(permissions ->
                                relations.forEach(relation -> putColumnPrivileges(permissions, relation)));
            }
            case SETTINGS ->
                snapshot.context()
                        .getSettings()
                        .forEach((name, value) -> putEntry(name.toLowerCase(Locale.ROOT), value));
        }
        return new Value(
                DataType.ofArray(DataType.TEXT),
                Stream.concat(entries.keySet().stream(), entries.values().stream())
                        .toList());
    }

    private Stream<ClassName> streamClassNames() {
        return Stream.concat(
                snapshot.streamKeyedTables()
                        .map(table ->
                                new ClassName(table.getKeyOid(), table.schema(), table.getKeyName(), isVisible(table))),
                snapshot.streamRelations()
                        .map(relation -> new ClassName(
                                relation.oid(), relation.schema(), relation.name(), isVisible(relation))));
    }

    private boolean isVisible(CatalogRelation relation) {
        if (snapshot.systemTables().findTable("pg_catalog." + relation.name()).isPresent()
                && !snapshot.createLookup().hidesCatalogTable(relation.name())) {
            return relation.schema().equals("pg_catalog");
        }
        return relation.access().relationId() > 0
                && snapshot.context()
                        .getSearchPath()
                        .resolveName(
                                new RelationName(null, relation.name()),
                                snapshot.context().getCatalog())
                        .equals(new RelationName(relation.schema(), relation.name()).toStoredName());
    }

    private void putMemberships(Permissions permissions) {
        Roles roles = permissions.getRoles();
        Account member = permissions.getCurrentRole();
        for (Account role : member.superuser()
                ? roles.listRoles()
                : roles.collectRoles(member, _ -> true).values()) {
            putEntry(
                    member.name() + "/" + ObjectIds.forUser(role.id()),
                    permissions.hasRightsOf(role.id()) ? "MEMBER,USAGE" : "MEMBER");
        }
    }

    private void putSchemaPrivileges(Permissions permissions) {
        putEntry(
                permissions.user().name() + "/database",
                "connect" + (permissions.hasDatabasePrivilege(Privilege.CREATE) ? "|create" : "")
                        + (permissions.hasDatabasePrivilege(Privilege.TEMPORARY) ? "|temp" : ""));
        snapshot.mapSchemaOids()
                .forEach((name, oid) -> putEntry(
                        permissions.user().name() + "/" + oid,
                        Privilege.OF_SCHEMA.stream()
                                .filter(privilege -> permissions
                                        .catalog()
                                        .findSchema(name)
                                        .map(schema -> permissions.hasSchemaPrivilege(schema, privilege))
                                        .orElse(privilege == Privilege.USAGE || permissions.isSuperuser()))
                                .sorted()
                                .map(Privilege::name)
                                .collect(Collectors.joining(","))));
    }

    private void putColumnPrivileges(Permissions permissions, CatalogRelation relation) {
        if (permissions.findReadableColumns(relation.access().relationId()) instanceof Set<Integer> columnIds) {
            String key = permissions.user().name() + "/" + relation.oid();
            relation.columns().stream()
                    .filter(column -> columnIds.contains(column.id()))
                    .flatMap(column -> Stream.of(key, key + "/" + column.id(), key + "/" + column.name()))
                    .forEach(columnKey -> putEntry(columnKey, "SELECT"));
        }
    }

    private void putSizes() {
        Map<Long, Long> sizes = snapshot.readStatistics(SnapshotTotals::sizeInBytes);
        streamClassNames().forEach(name -> putEntry(name.oid(), sizes.getOrDefault(name.oid(), 0L)));
        long totalSize = sizes.values().stream().mapToLong(Long::longValue).sum();
        putEntry(ObjectIds.DATABASE, totalSize);
        putEntry(PostgresCatalog.DATABASE_NAME, totalSize);
    }

    private void putTypeNames(DataType type) {
        DataType element = Objects.requireNonNullElse(type.elementType(), type);
        putEntry(TypeOids.getTypeName(type), TypeOids.getOid(type));
        for (String name : List.of(
                element.toString(),
                TypeOids.getTypeName(element),
                TYPE_SYNONYMS.getOrDefault(element, element.toString()))) {
            putEntry(name + (type.elementType() == null ? "" : "[]"), TypeOids.getOid(type));
        }
    }

    private void putKeyDefinitions(CatalogRelation table) {
        putEntry(table.getKeyOid() + "/constraint", table.getKeyDefinition());
        putEntry(table.getKeyOid() + "/0/false", table.getIndexDefinition(true));
        putEntry(table.getKeyOid() + "/0/true", table.getIndexDefinition(!isVisible(table)));
        List<Column> key = table.getKeyColumns();
        for (int number = 1; number <= key.size(); number++) {
            putEntry(
                    table.getKeyOid() + "/" + number + "/true",
                    quoteIdentifier(key.get(number - 1).name()));
        }
    }

    private void putEntry(Object key, @Nullable Object value) {
        if (value != null) {
            ByteString keyText = ByteString.ofUtf8(key.toString());
            ByteString valueText = ByteString.ofUtf8(value.toString());
            snapshot.context().reserveBytes(ENTRY_OVERHEAD_BYTES + keyText.bytes().length + valueText.bytes().length);
            entries.put(keyText, valueText);
        }
    }
}
