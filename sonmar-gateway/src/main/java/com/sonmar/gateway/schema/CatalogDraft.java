package com.sonmar.gateway.schema;

import com.sonmar.common.schema.CatalogObject.Comments;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.ArrayList;
import java.util.List;

/** A catalog version with edits that are not committed. Each edit counts as one version, as it will in the commit. */
final class CatalogDraft {
    private final SystemTables systemTables;
    private final List<CatalogEdit> edits = new ArrayList<>();
    private Catalog catalog;

    CatalogDraft(Catalog base, SystemTables systemTables) {
        catalog = base;
        this.systemTables = systemTables;
    }

    Catalog getCatalog() {
        return catalog;
    }

    List<CatalogEdit> getEdits() {
        return edits;
    }

    CatalogLookup getLookup() {
        return new CatalogLookup(catalog, systemTables);
    }

    /** Returns the version of the next edit. */
    long getNextVersion() {
        return catalog.getVersion() + 1;
    }

    void applyEdit(CatalogEdit edit) {
        SourceCatalog.checkEdit(catalog, edit);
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

    /** Removes a table or view with its comments and all views that depend on it. */
    void dropRelation(long relationId) {
        for (View view : findDependentViews(relationId)) {
            dropRelation(view.id());
        }
        if (!catalog.getComments(relationId).isEmpty()) {
            applyEdit(CatalogEdit.forRemoval(Comments.toObjectId(relationId)));
        }
        if (catalog.findTable(relationId).isPresent()
                || catalog.findView(relationId).isPresent()) {
            applyEdit(CatalogEdit.forRemoval(relationId));
        }
    }
}
