package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.TableLookup;
import java.util.List;

/** Checks changes of access against the catalog of {@code permissions}, and turns them into edits of that catalog. */
public record AccountEdits(Permissions permissions, CatalogStore catalogStore) {
    /** {@code tables} and {@code timeZone} bind the condition of a policy. */
    public List<CatalogEdit> createEdits(AccountStatement statement, TableLookup tables, String timeZone) {
        AccessDraft draft = new AccessDraft(permissions);
        switch (statement) {
            case AccountStatement.RoleStatement change -> new RoleEditor(draft).applyStatement(change);
            case AccountStatement.ChangeGrants change -> new GrantEditor(draft, catalogStore).applyStatement(change);
            case AccountStatement.CreateSchema create -> new OwnerEditor(draft).createSchema(create);
            case AccountStatement.SetSchemaOwner change -> new OwnerEditor(draft).setSchemaOwner(change);
            case AccountStatement.ReassignOwned reassign -> new OwnerEditor(draft).reassignOwned(reassign);
            case AccountStatement.ChangeRelation change ->
                new PolicyEditor(draft, catalogStore, tables, timeZone).applyStatement(change);
        }
        List<CatalogEdit> edits = draft.listEdits();
        return edits.isEmpty() ? List.of(CatalogEdit.NONE) : edits;
    }

    /** Returns the edits that give the new relation {@code name} to the current role, and add that role's default grants. */
    public List<CatalogEdit> createOwnerEdits(String name) {
        Catalog catalog = permissions.catalog();
        RelationAccess access = catalog.getAccess(catalog.getRelationId(name));
        AccessDraft draft = new AccessDraft(permissions);
        new GrantEditor(draft, catalogStore).grantDefaults(access.relationId(), catalog.getSchemaOf(name));
        long ownerId = permissions.getCurrentRole().id();
        if (ownerId != access.ownerId()) {
            draft.addEdit(CatalogEdit.forObject(access.withOwner(ownerId)));
        }
        return draft.listEdits();
    }
}
