package com.sonmar.gateway.schema;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.Map;

/** What a statement needs beyond its own edits if it concerns a temporary table or view. */
public final class TemporaryRelations {
    private TemporaryRelations() {}

    public static boolean isCreatedBy(SchemaChange change, SearchPath searchPath) {
        String newName = switch (change) {
            case SchemaChange.CreateTable create -> create.table().name();
            case SchemaChange.RunCommand(SchemaCommand.CreateView view) -> view.name();
            case SchemaChange.RunCommand(SchemaCommand.CreateViewWithOptions create) ->
                create.view().name();
            case SchemaChange.RunCommand(SchemaCommand.CreateMaterializedView create) ->
                create.view().name();
            default -> "";
        };
        return searchPath.isTemporaryRelation(newName);
    }

    /** If {@code change} creates a temporary relation, checks its privilege, and creates the session's temporary schema unless it exists. */
    static void prepareSchema(SchemaChange change, PendingSchemaChanges.Author author, CatalogDraft draft) {
        if (isCreatedBy(change, author.searchPath())) {
            new Permissions(author.user(), draft.getCatalog()).checkDatabasePrivilege(Privilege.TEMPORARY);
            String schemaName = author.searchPath().temporaryName();
            if (draft.getCatalog().findSchema(schemaName).isEmpty()) {
                draft.applyEdit(
                        CatalogEdit.forObject(new Schema(draft.getNextVersion(), schemaName, Account.ADMIN_ID)));
            }
        }
    }

    /** Throws SQLSTATE 0A000 if {@code edit} makes a permanent object depend on a temporary relation of {@code catalog}. */
    static void checkDependencies(CatalogEdit edit, Catalog catalog) {
        switch (edit.object()) {
            case View view
            when !catalog.getSchemaOf(view.name()).isTemporary() -> checkSources(view.sources(), catalog);
            case CatalogObject.ColumnDefaults stored
            when !Schema.isTemporaryRelation(
                    catalog.getTable(stored.tableId()).definition().name()) ->
                stored.defaults().values().forEach(value -> checkSources(value.sources(), catalog));
            case RelationAccess access ->
                access.policies()
                        .forEach(policy -> checkSources(policy.condition().sources(), catalog));
            case null, default -> {}
        }
    }

    private static void checkSources(Map<String, CatalogObject.Source> sources, Catalog catalog) {
        for (CatalogObject.Source source : sources.values()) {
            String name = catalog.findRelationName(source.relationId()).orElse("");
            if (catalog.getSchemaOf(name).isTemporary()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "only a view from CREATE TEMPORARY VIEW can read the temporary relation \"%s\"",
                        catalog.splitName(name).name());
            }
        }
    }
}
