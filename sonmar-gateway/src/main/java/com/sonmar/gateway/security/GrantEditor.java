package com.sonmar.gateway.security;

import com.google.common.collect.Sets;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.DefaultGrant;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.sql.binder.TableAlterations;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.ChangeGrants;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks and applies GRANT, REVOKE and ALTER DEFAULT PRIVILEGES. */
record GrantEditor(AccessDraft draft, CatalogStore catalogStore) {
    /** A grantee with more grants on dropped relations has those removed that no cut needs, when it gets a grant. */
    private static final int MAX_STALE_GRANT_COUNT = 100;

    void applyStatement(ChangeGrants change) {
        Catalog catalog = draft.getCatalog();
        switch (change.target()) {
            case AccountStatement.Relations(List<String> names) -> changeRelationGrants(change, names, names::contains);
            case AccountStatement.AllRelations(List<String> schemaNames) -> {
                List<Schema> schemas =
                        schemaNames.stream().map(catalog::getSchema).toList();
                changeRelationGrants(
                        change,
                        schemas.stream()
                                .flatMap(schema -> catalog.listRelationNames(schema).stream())
                                .filter(name -> !StagingNames.isHiddenName(name))
                                .toList(),
                        name -> schemas.contains(catalog.getSchemaOf(name)));
            }
            case AccountStatement.Schemas(List<String> names) ->
                names.forEach(name -> changeSchemaGrants(change, name));
            case AccountStatement.Database _ -> {
                draft.getPermissions().checkSuperuser();
                changeGrants(change, Schema.DATABASE_ID, Set.of());
            }
            case AccountStatement.FutureRelations future -> changeDefaultGrants(change, future);
        }
    }

    /** Adds the default grants of the current role for its new relation. */
    void grantDefaults(long relationId, Schema schema) {
        long creatorId = draft.getPermissions().getCurrentRole().id();
        Catalog catalog = draft.getCatalog();
        for (Account account : catalog.getAccounts()) {
            Set<Privilege> privileges = account.defaultGrants().stream()
                    .filter(grant -> grant.creatorId() == creatorId
                            && (grant.schemaId() == null || grant.schemaId() == schema.id()))
                    .map(DefaultGrant::privilege)
                    .collect(Collectors.toSet());
            if (!privileges.isEmpty() && !schema.isTemporary()) {
                AccountDraft grantee = draft.editAccount(account);
                removeStaleGrants(grantee);
                AccountDraft.changeSet(grantee.grants, relationId, true, privileges);
            }
        }
    }

    /** A model that is rebuilt every hour would otherwise grow its grantees without bound. */
    private void removeStaleGrants(AccountDraft grantee) {
        Catalog catalog = draft.getCatalog();
        Set<Long> staleIds = new HashSet<>(Sets.union(grantee.grants.keySet(), grantee.columnGrants.keySet()));
        staleIds.removeIf(
                id -> id == Schema.DATABASE_ID || catalog.findRelationName(id).isPresent());
        catalog.getSchemas().forEach(schema -> staleIds.remove(schema.id()));
        if (staleIds.size() > MAX_STALE_GRANT_COUNT) {
            DroppedTables.listGrantedTables(catalog, catalogStore).forEach(table -> staleIds.remove(table.id()));
            grantee.grants.keySet().removeAll(staleIds);
            grantee.columnGrants.keySet().removeAll(staleIds);
        }
    }

    /** A REVOKE also covers the dropped tables whose names {@code isInScope} accepts, which older cuts still read. */
    private void changeRelationGrants(ChangeGrants change, List<String> names, Predicate<String> isInScope) {
        Catalog catalog = draft.getCatalog();
        List<TableDefinition> droppedTables = change.isGrant()
                ? List.of()
                : DroppedTables.listGrantedTables(catalog, catalogStore).stream()
                        .filter(table -> isInScope.test(table.name()))
                        .toList();
        if (change.isGrant()) {
            change.roleNames().forEach(roleName -> removeStaleGrants(draft.editGrantee(roleName)));
        }
        for (String name : names) {
            if (catalog.hasRelation(name)
                    || droppedTables.stream().map(TableDefinition::name).noneMatch(name::equals)) {
                long id = catalog.getRelationId(name);
                draft.getPermissions().checkRelationPrivilege(id, name, Privilege.ADMIN);
                changeGrants(change, id, resolveColumns(change, id, name, droppedTables));
            }
        }
        for (TableDefinition table : droppedTables) {
            // The ADMIN of a table that has taken the name is checked above.
            if (catalog.findTable(table.name()).isEmpty()) {
                draft.getPermissions().checkPrivilege(table, Privilege.ADMIN);
            }
            changeGrants(change, table.id(), selectColumnIds(change, table.columns()));
        }
    }

    /** A REVOKE also covers a table's dropped columns of the same names, and may name a column that only a dropped table of its name has. */
    private Set<Integer> resolveColumns(
            ChangeGrants change, long relationId, String relationName, List<TableDefinition> droppedTables) {
        Catalog catalog = draft.getCatalog();
        List<Column> columns = catalog.findView(relationId)
                .map(View::columns)
                .orElseGet(() -> catalog.getTable(relationId).definition().columns());
        List<Column> droppedColumns = catalog.findTable(relationId)
                .filter(_ -> !change.isGrant() && !change.columnNames().isEmpty())
                .map(table -> DroppedTables.listGrantedColumns(table.definition(), catalog, catalogStore))
                .orElse(List.of());
        List<Column> allColumns =
                Stream.concat(columns.stream(), droppedColumns.stream()).toList();
        List<Column> knownColumns = Stream.concat(
                        allColumns.stream(),
                        droppedTables.stream()
                                .filter(table -> table.name().equals(relationName))
                                .flatMap(table -> table.columns().stream()))
                .toList();
        change.columnNames().forEach(name -> TableAlterations.getColumnIndex(relationName, knownColumns, name));
        return selectColumnIds(change, allColumns);
    }

    private static Set<Integer> selectColumnIds(ChangeGrants change, List<Column> columns) {
        return columns.stream()
                .filter(column -> change.columnNames().contains(column.name()))
                .map(Column::id)
                .collect(Collectors.toSet());
    }

    /** A REVOKE also covers the dropped schemas of that name, as the owner of the existing one or else as a superuser. */
    private void changeSchemaGrants(ChangeGrants change, String name) {
        Catalog catalog = draft.getCatalog();
        List<Long> droppedIds =
                change.isGrant() ? List.of() : DroppedTables.listGrantedSchemaIds(name, catalog, catalogStore);
        if (droppedIds.isEmpty() || catalog.findSchema(name).isPresent()) {
            changeExistingSchemaGrants(change, catalog.getSchema(name));
        } else {
            draft.getPermissions().checkSuperuser();
        }
        droppedIds.forEach(id -> changeGrants(change, id, Set.of()));
    }

    private void changeExistingSchemaGrants(ChangeGrants change, Schema schema) {
        draft.getPermissions().checkOwner(schema.ownerId(), "schema " + schema.name());
        if (!change.isGrant()
                && schema.equals(Schema.PUBLIC)
                && change.privileges().contains(Privilege.USAGE)
                && change.roleNames().contains(Account.PUBLIC_NAME)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "revoking USAGE on schema public from every role is not supported");
        }
        changeGrants(change, schema.id(), Set.of());
    }

    private void changeGrants(ChangeGrants change, long objectId, Set<Integer> columnIds) {
        for (String roleName : change.roleNames()) {
            AccountDraft grantee = draft.editGrantee(roleName);
            AccountDraft.changeSet(grantee.grants, objectId, change.isGrant(), change.privileges());
            AccountDraft.changeSet(grantee.columnGrants, objectId, change.isGrant(), columnIds);
            if (!change.isGrant() && change.privileges().contains(Privilege.READ)) {
                grantee.columnGrants.remove(objectId);
            }
        }
    }

    private void changeDefaultGrants(ChangeGrants change, AccountStatement.FutureRelations future) {
        Set<DefaultGrant> grants = new HashSet<>();
        for (String creatorName : future.creatorNames()) {
            Account creator = draft.getPermissions().resolveRole(creatorName);
            draft.getPermissions().checkMember(creator);
            for (Privilege privilege : change.privileges()) {
                if (future.schemaNames().isEmpty()) {
                    grants.add(new DefaultGrant(creator.id(), null, privilege));
                }
                future.schemaNames()
                        .forEach(name -> grants.add(new DefaultGrant(
                                creator.id(), draft.getCatalog().getSchema(name).id(), privilege)));
            }
        }
        for (String roleName : change.roleNames()) {
            Set<DefaultGrant> heldGrants = draft.editGrantee(roleName).defaultGrants;
            heldGrants.removeAll(grants);
            heldGrants.addAll(change.isGrant() ? grants : Set.of());
        }
    }
}
