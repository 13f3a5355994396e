package com.sonmar.gateway.schema;

import com.google.common.collect.Maps;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.Comments;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.AccessOption;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A catalog version with edits that are not committed. Each edit counts as one version, as it will in the commit. */
final class CatalogDraft {
    /** The {@code truncateVersion} of a table that a preview has truncated, which no committed table has. */
    static final long UNCOMMITTED_VERSION = Long.MAX_VALUE;

    private final SystemTables systemTables;
    private final List<CatalogEdit> edits = new ArrayList<>();
    private Catalog catalog;
    private SearchPath searchPath = SearchPath.DEFAULT;
    private boolean isPreview;
    private @Nullable TruncateBoundary boundary;

    CatalogDraft(Catalog base, SystemTables systemTables) {
        catalog = base;
        this.systemTables = systemTables;
    }

    /** Returns a draft for a session's own statements, which is never committed. */
    static CatalogDraft createPreview(Catalog base, SystemTables systemTables) {
        CatalogDraft draft = new CatalogDraft(base, systemTables);
        draft.isPreview = true;
        return draft;
    }

    Catalog getCatalog() {
        return catalog;
    }

    List<CatalogEdit> getEdits() {
        return edits;
    }

    CatalogLookup getLookup() {
        return new CatalogLookup(catalog, systemTables, searchPath, null);
    }

    /** Sets the path with which the texts of later edits are bound. */
    void setSearchPath(SearchPath searchPath) {
        this.searchPath = searchPath;
    }

    /** Returns the version of the next edit. */
    long getNextVersion() {
        return catalog.getVersion() + 1;
    }

    /** Makes a later TRUNCATE of the boundary's tables keep the log entries after it. */
    void setBoundary(TruncateBoundary boundary) {
        this.boundary = boundary;
    }

    /** @param endPositions see {@link SchemaEditor} */
    void truncateTable(long tableId, Supplier<List<Long>> endPositions) {
        TableEntry entry = catalog.getTable(tableId);
        TruncateBoundary kept = boundary != null && boundary.hasTable(tableId) ? boundary : null;
        long version = kept != null ? kept.contentVersion() : getNextVersion();
        applyEdit(CatalogEdit.forTable(new TableEntry(
                entry.definition().withTruncateVersion(isPreview ? UNCOMMITTED_VERSION : version),
                kept != null ? kept.getCut().positions() : endPositions.get(),
                null,
                entry.tieringPaused())));
    }

    void applyEdit(CatalogEdit edit) {
        SourceCatalog.checkEdit(catalog, edit);
        TemporaryRelations.checkDependencies(edit, catalog);
        edits.add(edit);
        catalog = catalog.withEdits(getNextVersion(), getNextVersion(), List.of(edit));
    }

    void replaceDefinition(TableDefinition table) {
        applyEdit(CatalogEdit.forTable(catalog.getTable(table.id()).withDefinition(table)));
    }

    List<View> findDependentViews(long relationId) {
        return catalog.getViews().stream()
                .filter(view -> view.dependsOn(relationId))
                .toList();
    }

    void replaceDefaults(long tableId, Map<Integer, ColumnDefault> defaults) {
        CatalogObject stored = new CatalogObject.ColumnDefaults(tableId, new TreeMap<>(defaults));
        applyEdit(defaults.isEmpty() ? CatalogEdit.forRemoval(stored.id()) : CatalogEdit.forObject(stored));
    }

    /** Returns the other tables with a default that depends on the relation. The default of a dropped column does not count. */
    List<TableDefinition> findTablesWithDependentDefault(long relationId) {
        return catalog.getTables().stream()
                .map(TableEntry::definition)
                .filter(table -> table.id() != relationId
                        && catalog.getColumnDefaults(table.id()).entrySet().stream()
                                .anyMatch(entry -> entry.getValue().dependsOn(relationId)
                                        && table.columns().stream().anyMatch(column -> column.id() == entry.getKey())))
                .toList();
    }

    /** Removes a table or view with its comments, and all views and defaults that depend on it. */
    void dropRelation(long relationId) {
        for (View view : findDependentViews(relationId)) {
            dropRelation(view.id());
        }
        for (TableDefinition table : findTablesWithDependentDefault(relationId)) {
            replaceDefaults(
                    table.id(),
                    Maps.filterValues(catalog.getColumnDefaults(table.id()), value -> !value.dependsOn(relationId)));
        }
        if (!catalog.getComments(relationId).isEmpty()) {
            applyEdit(CatalogEdit.forRemoval(Comments.toObjectId(relationId)));
        }
        if (!catalog.getColumnDefaults(relationId).isEmpty()) {
            replaceDefaults(relationId, Map.of());
        }
        RelationAccess access = catalog.getAccess(relationId);
        boolean restrictsOldCuts = access.options().contains(AccessOption.ROW_SECURITY) || access.schemaId() != null;
        if (!access.equals(Catalog.EMPTY.getAccess(relationId)) && !restrictsOldCuts) {
            applyEdit(CatalogEdit.forRemoval(access.id()));
        }
        if (catalog.findTable(relationId).isPresent()
                || catalog.findView(relationId).isPresent()) {
            applyEdit(CatalogEdit.forRemoval(relationId));
        }
        if (restrictsOldCuts) {
            removeUnusedAccesses();
        }
    }

    /** The policies and the schema of a dropped table restrict only its grantees, and it cannot get a new one. */
    private void removeUnusedAccesses() {
        for (RelationAccess access : catalog.listStoredAccesses()) {
            long id = access.relationId();
            if (catalog.findRelationName(id).isEmpty()
                    && catalog.getAccounts().stream()
                            .noneMatch(account -> account.grants().containsKey(id)
                                    || account.columnGrants().containsKey(id))) {
                applyEdit(CatalogEdit.forRemoval(access.id()));
            }
        }
    }
}
