package com.sonmar.gateway.security;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.ReadAccess;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Decides what a session's statements read. A plan that was bound for one reader is valid for an equal one.
 *
 * @param rejectsPolicies whether {@code row_security} is off
 * @param hasToken whether the client has chosen the cut
 */
public record Reader(Permissions permissions, boolean rejectsPolicies, boolean hasToken) {
    private static final ReadAccess DENIED =
            new ReadAccess(Set.of(), null, false, ReadAccess.CURRENT_USER_ID, false, false);

    /** Returns what the role {@code readerId} reads of a table or view of {@code definitions}, which may be the catalog of an old cut. */
    public ReadAccess resolveAccess(long relationId, long readerId, Catalog definitions) {
        Permissions rights = readerId == ReadAccess.CURRENT_USER_ID
                ? permissions
                : permissions
                        .getRoles()
                        .findRole(readerId)
                        .map(role -> Permissions.forRole(role, permissions.catalog()))
                        .orElse(null);
        if (rights == null) {
            return DENIED;
        }
        if (definitions.findView(relationId).orElse(null) instanceof View view) {
            return resolveViewAccess(view, readerId, rights, definitions);
        }
        if (rights.isSuperuser()) {
            return ReadAccess.UNRESTRICTED;
        }
        if (!canUseSchema(relationId, rights, definitions)) {
            return DENIED;
        }
        List<RowPolicy> policies = rights.findPolicies(relationId);
        return new ReadAccess(
                rights.findReadableColumns(relationId),
                policies,
                policies != null && rejectsPolicies,
                ReadAccess.CURRENT_USER_ID,
                false,
                policies != null && hasToken);
    }

    /**
     * A role without a privilege on the view reads its sources with its own rights. A text that has since been replaced or dropped has only the
     * current user's, since a grant may be meant for a narrower one.
     */
    private ReadAccess resolveViewAccess(View view, long readerId, Permissions rights, Catalog definitions) {
        Catalog latest = permissions.catalog();
        RelationAccess access = latest.getAccess(view.id());
        if (latest.findView(view.id())
                .filter(current ->
                        current.sql().equals(view.sql()) && current.sources().equals(view.sources()))
                .isEmpty()) {
            return ReadAccess.OUTDATED_VIEW;
        }
        if (access.options().contains(AccessOption.SECURITY_INVOKER)) {
            return ReadAccess.UNRESTRICTED;
        }
        Set<Integer> columnIds =
                canUseSchema(view.id(), rights, definitions) ? rights.findReadableColumns(view.id()) : Set.of();
        boolean needsCurrentTime = hasToken && !canReadSources(view);
        boolean isBarrier = access.options().contains(AccessOption.SECURITY_BARRIER);
        if (columnIds != null && columnIds.isEmpty()) {
            return readerId == ReadAccess.CURRENT_USER_ID
                    ? ReadAccess.UNRESTRICTED
                    : new ReadAccess(null, null, false, readerId, isBarrier, needsCurrentTime);
        }
        return new ReadAccess(
                columnIds,
                null,
                false,
                access.ownerId(),
                isBarrier && !permissions.hasRightsOf(access.ownerId()),
                needsCurrentTime);
    }

    /** Returns whether the current user may read all that {@code view} does, so that the view hides nothing from it. */
    private boolean canReadSources(View view) {
        Catalog latest = permissions.catalog();
        Traverser<Long> sources = Traverser.forGraph(id -> latest.findView(id).stream()
                .filter(_ -> id == view.id() || !canReadRelation(id))
                .flatMap(source -> Source.listRelationIds(source.sources()).stream())
                .toList());
        return Streams.stream(sources.breadthFirst(view.id()))
                .allMatch(id -> latest.findView(id).isPresent() || canReadRelation(id));
    }

    private boolean canReadRelation(long relationId) {
        return permissions.hasPrivilege(relationId, Privilege.READ)
                && permissions.findPolicies(relationId) == null
                && canUseSchema(relationId, permissions, permissions.catalog());
    }

    /** A dropped relation needs the schema to which it was last moved, or else that in {@code definitions}. If that is dropped too, its ownership has ended. */
    private static boolean canUseSchema(long relationId, Permissions rights, Catalog definitions) {
        Catalog latest = rights.catalog();
        if (latest.findRelationName(relationId).orElse(null) instanceof String name) {
            return rights.hasSchemaPrivilege(latest.getSchemaOf(name), Privilege.USAGE);
        }
        Schema former =
                definitions.getSchemaOf(definitions.findRelationName(relationId).orElse(""));
        long schemaId = Objects.requireNonNullElse(latest.getAccess(relationId).schemaId(), former.id());
        Schema schema =
                latest.findSchema(schemaId).orElseGet(() -> new Schema(schemaId, former.name(), Account.ADMIN_ID));
        return rights.hasSchemaPrivilege(schema, Privilege.USAGE);
    }
}
