package com.sonmar.metadata;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.IdleGroup;
import com.sonmar.common.schema.CatalogObject.IdleTables;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One immutable version of all tables, views, comments and saved cuts. Versions are dense, and version 0 is the empty catalog. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(0, 0, List.of());

    private final long version;
    private final long contentVersion;
    private final List<TableEntry> tables;
    /** Versions that create, drop or rename no table share it. */
    private final Map<String, Integer> tableIndexesByName;

    private final NavigableMap<Long, CatalogObject> objectsById = new TreeMap<>();
    private final Map<String, CatalogObject.View> viewsByName = new HashMap<>();
    private final Map<String, CatalogObject.Account> accountsByName = new LinkedHashMap<>();
    private final Map<String, Schema> schemasByName = new LinkedHashMap<>();

    public Catalog(long version, long contentVersion, Collection<TableEntry> tables) {
        this(
                version,
                contentVersion,
                tables.stream()
                        .sorted(Comparator.comparingLong(
                                table -> table.definition().id()))
                        .toList(),
                null);
    }

    private Catalog(
            long version,
            long contentVersion,
            List<TableEntry> sortedTables,
            @Nullable Map<String, Integer> knownIndexesByName) {
        this.version = version;
        this.contentVersion = contentVersion;
        tables = Collections.unmodifiableList(sortedTables);
        tableIndexesByName = knownIndexesByName != null ? knownIndexesByName : indexNames(sortedTables);
    }

    /** Returns the catalog that results from applying {@code edits} in order. */
    public Catalog withEdits(long newVersion, long newContentVersion, List<CatalogEdit> edits) {
        Map<Long, CatalogEdit> lastEditsById = new TreeMap<>();
        edits.forEach(edit -> lastEditsById.put(edit.id(), edit));
        Map<Long, CatalogObject> newObjects = new TreeMap<>(objectsById);
        lastEditsById.forEach((id, edit) -> newObjects.compute(id, (_, _) -> edit.object()));
        List<IdleGroup> idleGroups = findIdleGroups(newObjects);
        List<TableEntry> newTables = new ArrayList<>(tables);
        boolean hasSameNames = true;
        for (CatalogEdit edit : lastEditsById.values()) {
            hasSameNames &= findTable(edit.id())
                    .map(Catalog::getName)
                    .equals(Optional.ofNullable(edit.entry()).map(Catalog::getName));
            int index = countTablesBefore(newTables, edit.id());
            if (findTable(edit.id()).isPresent()) {
                newTables.remove(index);
            }
            if (edit.entry() instanceof TableEntry entry) {
                newTables.add(index, entry.withIdlePositions(idleGroups));
            }
        }
        if (lastEditsById.containsKey(IdleTables.ID)) {
            newTables.replaceAll(table -> table.withIdlePositions(idleGroups));
        }
        Catalog catalog =
                new Catalog(newVersion, newContentVersion, newTables, hasSameNames ? tableIndexesByName : null);
        catalog.objectsById.putAll(newObjects);
        catalog.getViews().forEach(view -> catalog.viewsByName.put(view.name(), view));
        for (CatalogObject object : catalog.objectsById.values()) {
            if (object instanceof CatalogObject.Account account) {
                catalog.accountsByName.put(account.name(), account);
            } else if (object instanceof Schema schema) {
                catalog.schemasByName.put(schema.name(), schema);
            }
        }
        return catalog;
    }

    public long getVersion() {
        return version;
    }

    /** Returns the version of the last change that needs a barrier: DDL, an import or the end of CALL sonmar.tier. */
    public long getContentVersion() {
        return contentVersion;
    }

    /** Returns the tables in order of ID. */
    public List<TableEntry> getTables() {
        return tables;
    }

    public Optional<TableEntry> findTable(String name) {
        return Optional.ofNullable(tableIndexesByName.get(name)).map(tables::get);
    }

    public Optional<TableEntry> findTable(long tableId) {
        int index = countTablesBefore(tables, tableId);
        return index < tables.size() && tables.get(index).definition().id() == tableId
                ? Optional.of(tables.get(index))
                : Optional.empty();
    }

    /** Returns the table, or throws SQLSTATE 42P01. */
    public TableEntry getTable(String name) {
        return findTable(name)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException("relation \"%s\" does not exist", name));
    }

    /** Returns the table, or throws SQLSTATE 42P01. */
    public TableEntry getTable(long tableId) {
        return findTable(tableId)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException(
                        "the table with ID %d does not exist in catalog version %d", tableId, version));
    }

    /** Returns the views in order of ID. */
    public List<CatalogObject.View> getViews() {
        return listObjects(CatalogObject.View.class);
    }

    /** Returns the summaries of the materialized views of a table. */
    public List<DeclaredSummary> listDeclaredSummaries(long tableId) {
        return viewsByName.values().stream()
                .flatMap(view -> Stream.ofNullable(view.summary()))
                .filter(summary -> summary.tableId() == tableId)
                .toList();
    }

    /** Returns the saved cuts in order of ID. A pin on this version keeps them readable. */
    public List<SavedCut> getSavedCuts() {
        return listObjects(SavedCut.class);
    }

    public Optional<SavedCut> findSavedCut(String name) {
        return getSavedCuts().stream()
                .filter(saved -> saved.name().equals(name))
                .findFirst();
    }

    public Optional<CatalogObject.View> findView(String name) {
        return Optional.ofNullable(viewsByName.get(name));
    }

    public Optional<CatalogObject.View> findView(long viewId) {
        return objectsById.get(viewId) instanceof CatalogObject.View view ? Optional.of(view) : Optional.empty();
    }

    /** Returns {@link CatalogObject.Comments#texts} of a table or view. */
    public Map<Integer, String> getComments(long relationId) {
        return objectsById.get(CatalogObject.Comments.toObjectId(relationId)) instanceof CatalogObject.Comments comments
                ? comments.texts()
                : Map.of();
    }

    /** Returns the defaults of a table, by column ID. They may include those of dropped columns. */
    public Map<Integer, ColumnDefault> getColumnDefaults(long tableId) {
        return objectsById.get(CatalogObject.ColumnDefaults.toObjectId(tableId))
                        instanceof CatalogObject.ColumnDefaults stored
                ? stored.defaults()
                : Map.of();
    }

    /** Returns the accounts in order of ID. */
    public List<CatalogObject.Account> getAccounts() {
        return List.copyOf(accountsByName.values());
    }

    public Optional<CatalogObject.Account> findAccount(String name) {
        return Optional.ofNullable(accountsByName.get(name));
    }

    public Optional<CatalogObject.Account> findAccount(long accountId) {
        return objectsById.get(accountId) instanceof CatalogObject.Account account
                ? Optional.of(account)
                : Optional.empty();
    }

    public boolean isSuperuser(long roleId) {
        return roleId == CatalogObject.Account.ADMIN_ID
                || findAccount(roleId).filter(CatalogObject.Account::superuser).isPresent();
    }

    /** Returns the access of a table or view, which is the default one if none is stored. */
    public RelationAccess getAccess(long relationId) {
        return objectsById.get(RelationAccess.toObjectId(relationId)) instanceof RelationAccess access
                ? access
                : new RelationAccess(relationId, CatalogObject.Account.ADMIN_ID, Set.of(), List.of(), null);
    }

    public List<RelationAccess> listStoredAccesses() {
        return listObjects(RelationAccess.class);
    }

    /** Returns {@code public} and then the stored schemas. */
    public List<Schema> getSchemas() {
        return Stream.concat(Stream.of(Schema.PUBLIC), schemasByName.values().stream())
                .toList();
    }

    public Optional<Schema> findSchema(String name) {
        return Optional.ofNullable(name.equals(Schema.PUBLIC.name()) ? Schema.PUBLIC : schemasByName.get(name));
    }

    public Optional<Schema> findSchema(long schemaId) {
        return schemaId == Schema.PUBLIC.id()
                ? Optional.of(Schema.PUBLIC)
                : objectsById.get(schemaId) instanceof Schema schema ? Optional.of(schema) : Optional.empty();
    }

    /** Returns the schema, or throws SQLSTATE 3F000. */
    public Schema getSchema(String name) {
        return findSchema(name)
                .orElseThrow(() -> SqlState.INVALID_SCHEMA_NAME.toException("schema \"%s\" does not exist", name));
    }

    /** Returns the schema of a table or view. Outside {@code public}, its name is that of its schema, a period and its own. */
    public Schema getSchemaOf(String relationName) {
        int end = relationName.indexOf('.');
        return end < 0 ? Schema.PUBLIC : schemasByName.getOrDefault(relationName.substring(0, end), Schema.PUBLIC);
    }

    /** Returns the schema and the own name of the relation that is stored as {@code relationName}. */
    public RelationName splitName(String relationName) {
        Schema schema = getSchemaOf(relationName);
        return new RelationName(
                schema.name(),
                schema.equals(Schema.PUBLIC)
                        ? relationName
                        : relationName.substring(schema.name().length() + 1));
    }

    /** Returns the names of the tables and then of the views in {@code schema}. */
    public List<String> listRelationNames(Schema schema) {
        return Stream.concat(
                        tables.stream().map(Catalog::getName),
                        getViews().stream().map(CatalogObject.View::name))
                .filter(name -> getSchemaOf(name).id() == schema.id())
                .toList();
    }

    /** Returns the name of the table or view with {@code relationId}. */
    public Optional<String> findRelationName(long relationId) {
        return findTable(relationId)
                .map(Catalog::getName)
                .or(() -> findView(relationId).map(CatalogObject.View::name));
    }

    /** Returns the ID of the table or view, or throws SQLSTATE 42P01. */
    public long getRelationId(String name) {
        return findView(name)
                .map(CatalogObject.View::id)
                .orElseGet(() -> getTable(name).definition().id());
    }

    public List<CatalogObject.KafkaSource> getKafkaSources() {
        return listObjects(CatalogObject.KafkaSource.class);
    }

    public List<IdleGroup> getIdleGroups() {
        return findIdleGroups(objectsById);
    }

    /** Returns whether {@code table}, an earlier definition, was renamed, and another relation has its former name. */
    public boolean isNameReused(TableDefinition table) {
        return findTable(table.id())
                .filter(entry -> !entry.definition().name().equals(table.name()) && hasRelation(table.name()))
                .isPresent();
    }

    /** Returns the columns of {@code table}, an earlier definition, whose names now denote other columns. */
    public List<Column> listReplacedColumns(TableDefinition table) {
        return findTable(table.id())
                .map(entry -> table.listReplacedColumns(entry.definition()))
                .orElse(List.of());
    }

    public boolean hasRelation(String name) {
        return tableIndexesByName.containsKey(name) || viewsByName.containsKey(name);
    }

    /** Throws SQLSTATE 42P07 if a table or view has {@code name}. */
    public void checkNameIsFree(String name) {
        if (hasRelation(name)) {
            throw SqlState.DUPLICATE_TABLE.toException("relation \"%s\" already exists", name);
        }
    }

    private static List<IdleGroup> findIdleGroups(Map<Long, CatalogObject> objectsById) {
        return objectsById.get(IdleTables.ID) instanceof IdleTables idleTables ? idleTables.groups() : List.of();
    }

    private static int countTablesBefore(List<TableEntry> sortedTables, long tableId) {
        return BinarySearch.findPartitionPoint(
                0,
                sortedTables.size(),
                index -> sortedTables.get(index).definition().id() < tableId);
    }

    private static Map<String, Integer> indexNames(List<TableEntry> tables) {
        Map<String, Integer> indexesByName = HashMap.newHashMap(tables.size());
        for (int index = 0; index < tables.size(); index++) {
            indexesByName.put(getName(tables.get(index)), index);
        }
        return indexesByName;
    }

    private static String getName(TableEntry table) {
        return table.definition().name();
    }

    private <T extends CatalogObject> List<T> listObjects(Class<T> type) {
        return objectsById.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
