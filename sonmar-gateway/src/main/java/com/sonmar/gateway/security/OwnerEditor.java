package com.sonmar.gateway.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.security.Privilege;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.statement.AccountStatement;
import java.util.regex.Pattern;

/** Checks and applies the statements that give an object an owner, which include CREATE SCHEMA. */
record OwnerEditor(AccessDraft draft) {
    private static final Pattern SYSTEM_SCHEMA = Pattern.compile("pg_.*|information_schema|sonmar", Pattern.DOTALL);

    void createSchema(AccountStatement.CreateSchema create) {
        Catalog catalog = draft.getCatalog();
        String name = draft.getPermissions().resolveRoleName(create.name());
        Account owner = resolveSchemaOwner(create.ownerName());
        if (SYSTEM_SCHEMA.matcher(name).matches()) {
            throw SqlState.RESERVED_NAME.toException("schema name \"%s\" is reserved", name);
        }
        if (catalog.findSchema(name).isPresent()) {
            if (create.ifNotExists()) {
                return;
            }
            throw SqlState.DUPLICATE_SCHEMA.toException("schema \"%s\" already exists", name);
        }
        if (name.contains(".")
                || name.contains("\n")
                || catalog.listRelationNames(Schema.PUBLIC).stream()
                        .anyMatch(relation -> relation.startsWith(name + "."))) {
            throw SqlState.INVALID_NAME.toException(
                    "schema name \"%s\" has a period or a line break, or a relation in public starts with it and a period",
                    name);
        }
        draft.addEdit(CatalogEdit.forObject(new Schema(catalog.getVersion() + 1, name, owner.id())));
    }

    void setSchemaOwner(AccountStatement.SetSchemaOwner change) {
        Schema schema = draft.getCatalog().getSchema(change.name());
        draft.getPermissions().checkOwner(schema.ownerId(), "schema " + schema.name());
        Account owner = resolveSchemaOwner(change.ownerName());
        if (!schema.equals(Schema.PUBLIC)) {
            draft.addEdit(CatalogEdit.forObject(new Schema(schema.id(), schema.name(), owner.id())));
        } else if (owner.id() != schema.ownerId()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("changing the owner of schema public is not supported");
        }
    }

    private Account resolveSchemaOwner(String name) {
        Permissions permissions = draft.getPermissions();
        Account owner = permissions.resolveRole(name);
        permissions.checkDatabasePrivilege(Privilege.CREATE);
        permissions.checkMember(owner);
        return owner;
    }

    /** The current role owns the relation {@code name}. */
    void setOwner(RelationAccess access, String name, String ownerName) {
        Permissions permissions = draft.getPermissions();
        Account owner = permissions.resolveRole(ownerName);
        if (!permissions.isSuperuser()) {
            permissions.checkMember(owner);
            Permissions.forRole(owner, draft.getCatalog())
                    .checkSchemaPrivilege(draft.getCatalog().getSchemaOf(name), Privilege.CREATE);
        }
        draft.addEdit(CatalogEdit.forObject(access.withOwner(owner.id())));
    }

    void reassignOwned(AccountStatement.ReassignOwned reassign) {
        Permissions permissions = draft.getPermissions();
        Account newOwner = permissions.resolveRole(reassign.newOwnerName());
        permissions.checkOwner(newOwner.id(), "the objects of role " + newOwner.name());
        for (String name : reassign.oldOwnerNames()) {
            Account oldOwner = permissions.resolveRole(name);
            permissions.checkOwner(oldOwner.id(), "the objects of role " + oldOwner.name());
            if (oldOwner.id() == Account.ADMIN_ID) {
                throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                        "cannot reassign the objects of the built-in role %s", oldOwner.name());
            }
            reassignObjects(oldOwner, newOwner);
        }
    }

    void reassignObjects(Account oldOwner, Account newOwner) {
        Catalog catalog = draft.getCatalog();
        catalog.listStoredAccesses().stream()
                .filter(access -> access.ownerId() == oldOwner.id())
                .forEach(access -> draft.addEdit(CatalogEdit.forObject(access.withOwner(newOwner.id()))));
        catalog.getSchemas().stream()
                .filter(schema -> schema.ownerId() == oldOwner.id())
                .forEach(schema ->
                        draft.addEdit(CatalogEdit.forObject(new Schema(schema.id(), schema.name(), newOwner.id()))));
    }

    /** Throws SQLSTATE 2BP01 if a policy names {@code role}, or if it owns an object and is no superuser. */
    void checkNoDependentObject(Account role) {
        Catalog catalog = draft.getCatalog();
        for (RelationAccess access : catalog.listStoredAccesses()) {
            catalog.findRelationName(access.relationId()).ifPresent(name -> {
                checkIndependent(!role.superuser() && access.ownerId() == role.id(), role, "relation " + name);
                access.policies()
                        .forEach(policy -> checkIndependent(
                                policy.roleIds().contains(role.id()),
                                role,
                                "policy " + policy.name() + " on table " + name));
            });
        }
        catalog.getSchemas()
                .forEach(schema -> checkIndependent(
                        !role.superuser() && schema.ownerId() == role.id(), role, "schema " + schema.name()));
    }

    private static void checkIndependent(boolean isDependent, Account role, String objectLabel) {
        if (isDependent) {
            throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                    "role \"%s\" cannot be dropped because %s depends on it", role.name(), objectLabel);
        }
    }
}
