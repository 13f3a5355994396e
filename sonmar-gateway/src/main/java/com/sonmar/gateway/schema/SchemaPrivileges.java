package com.sonmar.gateway.schema;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.List;

/** Checks the edits of a {@link SchemaCommand} or of CREATE TABLE. {@code permissions} has the catalog that precedes them. */
record SchemaPrivileges(Permissions permissions) {
    void checkEdits(SchemaChange change, List<CatalogEdit> edits) {
        if (edits.isEmpty() || permissions.isSuperuser()) {
            return;
        }
        Catalog catalog = permissions.catalog();
        if (change instanceof SchemaChange.RunCommand(SchemaCommand.DropSchema drop)) {
            drop.names().stream()
                    .flatMap(name -> catalog.findSchema(name).stream())
                    .forEach(schema -> permissions.checkOwner(schema.ownerId(), "schema " + schema.name()));
            return;
        }
        for (CatalogEdit edit : edits) {
            String newName = edit.entry() != null
                    ? edit.entry().definition().name()
                    : edit.object() instanceof View view ? view.name() : null;
            String oldName = catalog.findRelationName(edit.id()).orElse(null);
            if (oldName != null
                    && (newName != null
                            || !(isCascadeOfOwner(change, edit.id(), oldName)
                                    || permissions.hasRightsOf(
                                            catalog.getSchemaOf(oldName).ownerId())))) {
                permissions.checkRelationPrivilege(edit.id(), oldName, Privilege.ADMIN);
            }
            if (newName != null
                    && (oldName == null || !catalog.getSchemaOf(oldName).equals(catalog.getSchemaOf(newName)))) {
                permissions.checkSchemaPrivilege(catalog.getSchemaOf(newName), Privilege.CREATE);
            }
            if (edit.object() instanceof View view) {
                checkView(change, view);
            }
        }
        // Comments and defaults are objects of their own. Their other edits accompany one of their relation.
        String targetName = switch (change) {
            case SchemaChange.RunCommand(SchemaCommand.SetComment comment) -> comment.name();
            case SchemaChange.RunCommand(SchemaCommand.Alter alter) -> alter.name();
            default -> null;
        };
        if (targetName != null) {
            permissions.checkRelationPrivilege(catalog.getRelationId(targetName), targetName, Privilege.ADMIN);
        }
    }

    /** A view's text runs with the rights of its owner, and a new summary is maintained with its table. */
    private void checkView(SchemaChange change, View view) {
        Catalog catalog = permissions.catalog();
        if (catalog.findView(view.id()).isEmpty()) {
            if (view.summary() instanceof DeclaredSummary summary) {
                permissions.checkPrivilege(catalog.getTable(summary.tableId()).definition(), Privilege.ADMIN);
            }
        } else if (!(change instanceof SchemaChange.RunCommand(SchemaCommand.Alter _))) {
            permissions.checkOwner(catalog.getAccess(view.id()).ownerId(), "view " + view.name());
        }
    }

    /** Returns whether the statement drops a view only because of a relation that the role owns. Other roles' views do not block an owner. */
    private boolean isCascadeOfOwner(SchemaChange change, long relationId, String name) {
        List<String> targetNames = switch (change) {
            case SchemaChange.RunCommand(SchemaCommand.Drop drop) -> drop.names();
            case SchemaChange.RunCommand(SchemaCommand.Alter alter) -> List.of(alter.name());
            default -> List.of(name);
        };
        Catalog catalog = permissions.catalog();
        return catalog.findView(relationId).isPresent()
                && !targetNames.contains(name)
                && targetNames.stream()
                        .filter(catalog::hasRelation)
                        .allMatch(target -> permissions.ownsRelation(catalog.getRelationId(target)));
    }
}
