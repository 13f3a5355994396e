package com.sonmar.gateway.pgcatalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code pg_catalog} that describe relations. A primary key appears as a constraint with an index. */
final class RelationRows {
    private RelationRows() {}

    static Stream<CatalogRow> listClasses(CatalogSnapshot snapshot) {
        return Stream.concat(
                snapshot.streamRelations()
                        .map(relation -> createClass(
                                        relation,
                                        relation.oid(),
                                        relation.name(),
                                        relation.columns().size())
                                .set("relkind", relation.isTable() ? "r" : relation.isMaterializedView() ? "m" : "v")
                                .set("relam", relation.isTable() ? ObjectIds.HEAP_ACCESS_METHOD : 0)
                                .set("relreplident", relation.isTable() ? "d" : "n")
                                .set("relhasindex", relation.isKeyed())
                                .set("relhasrules", !relation.isTable())
                                .set(
                                        "relrowsecurity",
                                        relation.access().options().contains(AccessOption.ROW_SECURITY))
                                .set(
                                        "relforcerowsecurity",
                                        relation.access().options().contains(AccessOption.FORCE_ROW_SECURITY))
                                .set(
                                        "relacl",
                                        AccessRows.findRelationAcl(
                                                snapshot.context().getCatalog(), relation.access()))
                                .set(
                                        "reloptions",
                                        relation.table() == null
                                                ? findViewOptions(relation.access())
                                                : findOptions(relation.table().definition()))),
                snapshot.streamKeyedTables()
                        .map(table -> createClass(
                                        table,
                                        table.getKeyOid(),
                                        table.getKeyName(),
                                        table.getKeyColumns().size())
                                .set("relkind", "i")
                                .set("relam", ObjectIds.BTREE_ACCESS_METHOD)
                                .set("relreplident", "n")));
    }

    static Stream<CatalogRow> listAttributes(CatalogSnapshot snapshot) {
        Catalog catalog = snapshot.context().getCatalog();
        List<Account> grantees = catalog.getAccounts().stream()
                .filter(account -> !account.columnGrants().isEmpty())
                .toList();
        return snapshot.streamRelations()
                .flatMap(relation -> Streams.concat(
                        listDroppedAttributes(relation),
                        relation.columns().stream()
                                .map(column -> createAttribute(relation.oid(), column, column.id())
                                        .set("attnotnull", !column.nullable())
                                        .set("atthasdef", snapshot.findDefault(relation, column) != null)
                                        .set(
                                                "attacl",
                                                AccessRows.findColumnAcl(
                                                        catalog, relation.access(), grantees, column.id()))),
                        Streams.mapWithIndex(
                                relation.getKeyColumns().stream(),
                                (column, index) -> createAttribute(relation.getKeyOid(), column, index + 1))));
    }

    /** pg_dump requires that the numbers of a relation's columns have no gap. */
    private static Stream<CatalogRow> listDroppedAttributes(CatalogRelation relation) {
        Set<Integer> ids = relation.columns().stream().map(Column::id).collect(Collectors.toSet());
        return IntStream.range(1, ids.stream().max(Integer::compare).orElse(0))
                .filter(id -> !ids.contains(id))
                .mapToObj(id -> createAttribute(
                                relation.oid(),
                                new Column(id, "........pg.dropped." + id + "........", DataType.INTEGER, true),
                                id)
                        .set("atttypid", 0)
                        .set("attstattarget", 0)
                        .set("attisdropped", true));
    }

    static Stream<CatalogRow> listDefaults(CatalogSnapshot snapshot) {
        return snapshot.listDefaults().stream()
                .map(entry -> new CatalogRow()
                        .set("oid", entry.oid())
                        .set("adrelid", entry.table().oid())
                        .set("adnum", entry.column().id())
                        .set("adbin", snapshot.findDefault(entry.table(), entry.column())));
    }

    static Stream<CatalogRow> listConstraints(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables()
                .map(table -> new CatalogRow()
                        .withZeroDefaults()
                        .set("oid", table.getKeyOid())
                        .set("conname", table.getKeyName())
                        .set("connamespace", table.schemaOid())
                        .set("contype", "p")
                        .set("convalidated", true)
                        .set("conrelid", table.oid())
                        .set("conindid", table.getKeyOid())
                        .set("confupdtype", " ")
                        .set("confdeltype", " ")
                        .set("confmatchtype", " ")
                        .set("conislocal", true)
                        .set("connoinherit", true)
                        .set("conkey", Lists.transform(table.getKeyColumns(), Column::id)));
    }

    static Stream<CatalogRow> listIndexes(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables().map(table -> {
            List<Column> key = table.getKeyColumns();
            CatalogRow row = new CatalogRow().withZeroDefaults();
            Stream.of("indisunique", "indisprimary", "indimmediate", "indisvalid", "indisready", "indislive")
                    .forEach(flag -> row.set(flag, true));
            return row.set("indexrelid", table.getKeyOid())
                    .set("indrelid", table.oid())
                    .set("indnatts", key.size())
                    .set("indnkeyatts", key.size())
                    .set("indkey", Lists.transform(key, Column::id))
                    .set("indcollation", Lists.transform(key, column -> ObjectIds.getCollation(column.type())))
                    .set("indclass", Collections.nCopies(key.size(), 0))
                    .set("indoption", Collections.nCopies(key.size(), 0));
        });
    }

    static Stream<CatalogRow> listIndexDefinitions(CatalogSnapshot snapshot) {
        return snapshot.streamKeyedTables()
                .map(table -> new CatalogRow()
                        .set("schemaname", table.schema())
                        .set("tablename", table.name())
                        .set("indexname", table.getKeyName())
                        .set("indexdef", table.getIndexDefinition(true)));
    }

    static Stream<CatalogRow> listDescriptions(CatalogSnapshot snapshot) {
        return snapshot.streamRelations()
                .flatMap(relation -> new TreeMap<>(relation.comments())
                        .entrySet().stream()
                                .map(comment -> new CatalogRow()
                                        .set("objoid", relation.oid())
                                        .set("classoid", ObjectIds.PG_CLASS)
                                        .set("objsubid", comment.getKey())
                                        .set("description", comment.getValue())));
    }

    static Stream<CatalogRow> listTables(CatalogSnapshot snapshot) {
        return snapshot.streamTables()
                .map(table -> new CatalogRow()
                        .withZeroDefaults()
                        .set("schemaname", table.schema())
                        .set("tablename", table.name())
                        .set("tableowner", snapshot.getOwnerName(table))
                        .set("rowsecurity", table.access().options().contains(AccessOption.ROW_SECURITY))
                        .set("hasindexes", table.isKeyed()));
    }

    static Stream<CatalogRow> listViews(CatalogSnapshot snapshot) {
        return snapshot.streamViews()
                .filter(view -> !view.isMaterializedView())
                .map(view -> new CatalogRow()
                        .set("schemaname", view.schema())
                        .set("viewname", view.name())
                        .set("viewowner", snapshot.getOwnerName(view))
                        .set("definition", snapshot.formatViewDefinition(view)));
    }

    static Stream<CatalogRow> listMaterializedViews(CatalogSnapshot snapshot) {
        return snapshot.streamViews()
                .filter(CatalogRelation::isMaterializedView)
                .map(view -> new CatalogRow()
                        .set("schemaname", view.schema())
                        .set("matviewname", view.name())
                        .set("matviewowner", snapshot.getOwnerName(view))
                        .set("hasindexes", false)
                        .set("ispopulated", true)
                        .set("definition", snapshot.formatViewDefinition(view)));
    }

    static Stream<CatalogRow> listTableStatistics(CatalogSnapshot snapshot) {
        Map<Long, Long> rowCounts = snapshot.readStatistics(SnapshotTotals::rowCount);
        return snapshot.streamTables()
                .map(table -> new CatalogRow()
                        .set("relid", table.oid())
                        .set("schemaname", table.schema())
                        .set("relname", table.name())
                        .set("n_live_tup", rowCounts.getOrDefault(table.oid(), 0L)));
    }

    /** A {@code reltuples} of -1 means unknown; an estimate would make every catalog query wait for the object store. */
    private static CatalogRow createClass(CatalogRelation relation, long oid, String name, int columnCount) {
        return new CatalogRow()
                .withZeroDefaults()
                .set("oid", oid)
                .set("relname", name)
                .set("relnamespace", relation.schemaOid())
                .set("relowner", ObjectIds.forUser(relation.access().ownerId()))
                .set("reltuples", -1)
                .set("relpersistence", relation.isTemporary() ? "t" : "p")
                .set("relnatts", columnCount)
                .set("relispopulated", true);
    }

    private static CatalogRow createAttribute(long relationOid, Column column, long number) {
        DataType type = column.type();
        return new CatalogRow()
                .withZeroDefaults()
                .set("attrelid", relationOid)
                .set("attname", column.name())
                .set("atttypid", TypeOids.getOid(type))
                .set("attstattarget", -1)
                .set("attlen", TypeOids.getTypeLength(type))
                .set("attnum", number)
                .set("atttypmod", TypeOids.getTypeModifier(type))
                .set("attstorage", TypeRows.getStorage(type))
                .set("attcompression", "")
                .set("attidentity", "")
                .set("attgenerated", "")
                .set("attislocal", true)
                .set("attcollation", ObjectIds.getCollation(type));
    }

    private static @Nullable List<String> findViewOptions(RelationAccess access) {
        return access.options().isEmpty()
                ? null
                : access.options().stream()
                        .sorted()
                        .map(option -> option.name().toLowerCase(Locale.ROOT) + "=true")
                        .toList();
    }

    /** Omits the defaults, so that PostgreSQL can restore the dump of a table without options. */
    private static @Nullable List<String> findOptions(TableDefinition table) {
        List<String> options = new ArrayList<>();
        if (table.bucketCount() != TableDefinition.DEFAULT_BUCKET_COUNT) {
            options.add("buckets=" + table.bucketCount());
        }
        if (!table.bucketKey().equals(table.primaryKey())) {
            options.add(table.bucketKey().stream()
                    .map(index -> table.columns().get(index).name())
                    .collect(Collectors.joining(",", "bucket_key=", "")));
        }
        if (table.timeColumn() != null) {
            options.add("time_column=" + table.columns().get(table.timeColumn()).name());
        }
        Map<TableOption, String> values = new TreeMap<>(table.options());
        table.findVersionColumn()
                .ifPresent(index -> values.put(
                        TableOption.VERSION_COLUMN, table.columns().get(index).name()));
        values.forEach((option, value) -> options.add(option.name().toLowerCase(Locale.ROOT) + "=" + value));
        return options.isEmpty() ? null : options;
    }
}
