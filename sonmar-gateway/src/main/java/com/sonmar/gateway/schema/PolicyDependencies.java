package com.sonmar.gateway.schema;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.sql.Policies;
import java.util.Set;

/** Keeps the relations and columns that row policies read. */
final class PolicyDependencies {
    private PolicyDependencies() {}

    /** Throws SQLSTATE 2BP01 if a policy no longer binds after the edits of the relations {@code editedIds}. */
    static void checkPolicies(CatalogLookup lookup, Set<Long> editedIds) {
        for (RelationAccess access : lookup.catalog().listStoredAccesses()) {
            for (RowPolicy policy : access.policies()) {
                if (editedIds.contains(access.relationId())
                        || policy.condition().sources().values().stream()
                                .anyMatch(source -> editedIds.contains(source.relationId()))) {
                    lookup.findTableById(access.relationId()).ifPresent(table -> checkPolicy(table, policy, lookup));
                }
            }
        }
    }

    private static void checkPolicy(TableDefinition table, RowPolicy policy, CatalogLookup lookup) {
        try {
            Policies.checkCondition(table, policy.condition(), lookup);
        } catch (SonmarException e) {
            throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                    "policy %s on table %s depends on this object; drop the policy first: %s",
                    policy.name(), table.name(), e.getMessage());
        }
    }
}
