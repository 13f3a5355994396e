package com.sonmar.metadata;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.IdleGroup;
import com.sonmar.common.schema.CatalogObject.IdleTables;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** One immutable version of all tables, views, comments and saved cuts. Versions are dense, and version 0 is the empty catalog. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(0, 0, List.of());

    private final long version;
    private final long contentVersion;
    private final List<TableEntry> tables;
    private final Map<String, TableEntry> tablesByName = new HashMap<>();
    private final Map<Long, TableEntry> tablesById = new HashMap<>();

    private final NavigableMap<Long, CatalogObject> objectsById = new TreeMap<>();
    private final Map<String, CatalogObject.View> viewsByName = new HashMap<>();
    private final Map<String, CatalogObject.Account> accountsByName = new LinkedHashMap<>();

    public Catalog(long version, long contentVersion, Collection<TableEntry> tables) {
        this.version = version;
        this.contentVersion = contentVersion;
        this.tables = tables.stream()
                .sorted(Comparator.comparingLong(table -> table.definition().id()))
                .toList();
        for (TableEntry table : tables) {
            tablesByName.put(table.definition().name(), table);
            tablesById.put(table.definition().id(), table);
        }
    }

    /** Returns the catalog that results from applying {@code edits} in order. */
    public Catalog withEdits(long newVersion, long newContentVersion, List<CatalogEdit> edits) {
        Map<Long, TableEntry> newTables = new HashMap<>(tablesById);
        Map<Long, CatalogObject> newObjects = new HashMap<>(objectsById);
        for (CatalogEdit edit : edits) {
            newTables.compute(edit.id(), (_, _) -> edit.entry());
            newObjects.compute(edit.id(), (_, _) -> edit.object());
        }
        if (newObjects.get(IdleTables.ID) instanceof IdleTables idleTables) {
            newTables.replaceAll((_, table) -> table.withIdlePositions(idleTables.groups()));
        }
        Catalog catalog = new Catalog(newVersion, newContentVersion, newTables.values());
        catalog.objectsById.putAll(newObjects);
        catalog.getViews().forEach(view -> catalog.viewsByName.put(view.name(), view));
        for (CatalogObject object : catalog.objectsById.values()) {
            if (object instanceof CatalogObject.Account account) {
                catalog.accountsByName.put(account.name(), account);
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
        return Optional.ofNullable(tablesByName.get(name));
    }

    public Optional<TableEntry> findTable(long tableId) {
        return Optional.ofNullable(tablesById.get(tableId));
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

    /** Returns the accounts in order of ID. */
    public List<CatalogObject.Account> getAccounts() {
        return List.copyOf(accountsByName.values());
    }

    public Optional<CatalogObject.Account> findAccount(String name) {
        return Optional.ofNullable(accountsByName.get(name));
    }

    public List<CatalogObject.KafkaSource> getKafkaSources() {
        return listObjects(CatalogObject.KafkaSource.class);
    }

    public List<IdleGroup> getIdleGroups() {
        return objectsById.get(IdleTables.ID) instanceof IdleTables idleTables ? idleTables.groups() : List.of();
    }

    public boolean hasRelation(String name) {
        return tablesByName.containsKey(name) || viewsByName.containsKey(name);
    }

    /** Throws SQLSTATE 42P07 if a table or view has {@code name}. */
    public void checkNameIsFree(String name) {
        if (hasRelation(name)) {
            throw SqlState.DUPLICATE_TABLE.toException("relation \"%s\" already exists", name);
        }
    }

    private <T extends CatalogObject> List<T> listObjects(Class<T> type) {
        return objectsById.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
