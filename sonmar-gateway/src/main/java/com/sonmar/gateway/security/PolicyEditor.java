package com.sonmar.gateway.security;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.sql.Policies;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks and applies the changes that only a relation's owner may make: those of its policies, its options and its owner. */
record PolicyEditor(AccessDraft draft, CatalogStore catalogStore, TableLookup tables, String timeZone) {
    void applyStatement(AccountStatement.ChangeRelation change) {
        Catalog catalog = draft.getCatalog();
        String name = change.relationName();
        if (change.ifExists() && !catalog.hasRelation(name)) {
            return;
        }
        RelationAccess access = catalog.getAccess(catalog.getRelationId(name));
        draft.getPermissions().checkOwner(access.ownerId(), "relation " + name);
        Map<String, RowPolicy> policies = new TreeMap<>(Maps.uniqueIndex(access.policies(), RowPolicy::name));
        switch (change.action()) {
            case AccountStatement.SetOwner(String roleName) -> {
                new OwnerEditor(draft).setOwner(access, name, roleName);
                return;
            }
            case AccountStatement.SetOptions(Map<AccessOption, Boolean> options) -> {
                checkKind(
                        name,
                        options.containsKey(AccessOption.ROW_SECURITY)
                                || options.containsKey(AccessOption.FORCE_ROW_SECURITY));
                access = access.withOptions(options);
            }
            case AccountStatement.CreatePolicy create -> {
                checkKind(name, true);
                if (policies.containsKey(create.name())) {
                    throw SqlState.DUPLICATE_OBJECT.toException(
                            "policy \"%s\" for table \"%s\" already exists", create.name(), name);
                }
                policies.put(
                        create.name(),
                        new RowPolicy(
                                create.name(),
                                create.permissive(),
                                create.selectOnly(),
                                resolveRoles(create.roleNames()),
                                defineCondition(name, create.sql())));
            }
            case AccountStatement.AlterPolicy alter -> {
                RowPolicy policy = removePolicy(policies, alter.name(), name);
                removePolicyOfDroppedTables(alter.name(), name);
                policies.put(
                        alter.name(),
                        new RowPolicy(
                                alter.name(),
                                policy.permissive(),
                                policy.selectOnly(),
                                alter.roleNames() == null ? policy.roleIds() : resolveRoles(alter.roleNames()),
                                alter.sql() == null ? policy.condition() : defineCondition(name, alter.sql())));
            }
            case AccountStatement.DropPolicy drop -> {
                if (!change.ifExists() || policies.containsKey(drop.name())) {
                    removePolicy(policies, drop.name(), name);
                }
                removePolicyOfDroppedTables(drop.name(), name);
            }
        }
        draft.addEdit(CatalogEdit.forObject(access.withPolicies(List.copyOf(policies.values()))));
    }

    /** Older cuts still read the dropped tables of that name. A restrictive policy stays, since its removal would admit rows of another owner's table. */
    private void removePolicyOfDroppedTables(String policyName, String tableName) {
        Catalog catalog = draft.getCatalog();
        List<Long> tableIds = DroppedTables.listGrantedTables(catalog, catalogStore).stream()
                .filter(table -> table.name().equals(tableName))
                .map(TableDefinition::id)
                .distinct()
                .toList();
        for (long tableId : tableIds) {
            RelationAccess access = catalog.getAccess(tableId);
            List<RowPolicy> remainingPolicies = access.policies().stream()
                    .filter(policy -> !policy.permissive() || !policy.name().equals(policyName))
                    .toList();
            if (!remainingPolicies.equals(access.policies())) {
                draft.addEdit(CatalogEdit.forObject(access.withPolicies(remainingPolicies)));
            }
        }
    }

    private RowPolicy.Condition defineCondition(String tableName, String sql) {
        return Policies.defineCondition(draft.getCatalog().getTable(tableName).definition(), sql, timeZone, tables);
    }

    private Set<Long> resolveRoles(List<String> names) {
        return names.stream()
                .map(name -> name.equals(Account.PUBLIC_NAME)
                        ? RowPolicy.PUBLIC_ID
                        : draft.getPermissions().resolveRole(name).id())
                .collect(Collectors.toSet());
    }

    private void checkKind(String name, boolean expectsTable) {
        if (draft.getCatalog().findTable(name).isPresent() != expectsTable) {
            throw SqlState.WRONG_OBJECT_TYPE.toException("\"%s\" is not a %s", name, expectsTable ? "table" : "view");
        }
    }

    private static RowPolicy removePolicy(Map<String, RowPolicy> policies, String name, String tableName) {
        if (policies.remove(name) instanceof RowPolicy policy) {
            return policy;
        }
        throw SqlState.UNDEFINED_OBJECT.toException("policy \"%s\" for table \"%s\" does not exist", name, tableName);
    }
}
