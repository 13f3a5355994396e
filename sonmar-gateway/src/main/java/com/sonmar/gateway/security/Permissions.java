package com.sonmar.gateway.security;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.AccountStatement;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a user may do. {@code catalog} is the latest that the gateway knows after the statement's cut round, and never that
 * of an older cut, so a token grants nothing.
 */
public record Permissions(User user, Catalog catalog) {
    public static Permissions forRole(Account role, Catalog catalog) {
        return new Permissions(new User(role.id(), role.name()), catalog);
    }

    public Roles getRoles() {
        return new Roles(catalog);
    }

    /** Returns the current role. It throws SQLSTATE 28000 if the user has been dropped, and 42501 if it may no longer act as that role. */
    public Account getCurrentRole() {
        Account account = getRoles()
                .findRole(user.name())
                .filter(found -> found.id() == user.id())
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                        "role \"%s\" has been dropped", user.name()));
        return !(user.roleName() instanceof String roleName)
                ? account
                : getRoles()
                        .findRole(roleName)
                        .filter(role -> account.superuser() || getRoles().isMember(account, role.id()))
                        .orElseThrow(() -> SqlState.INSUFFICIENT_PRIVILEGE.toException(
                                "permission denied to set role \"%s\"", roleName));
    }

    public boolean isSuperuser() {
        return getCurrentRole().superuser();
    }

    /** Returns whether the user may see and cancel the statements of the user with {@code userId}. */
    public boolean canAccessStatementsOf(long userId) {
        return isSuperuser() || userId == user.id();
    }

    /** Returns whether the current role has the privileges of the role {@code roleId}, and so acts as the owner of its objects. */
    public boolean hasRightsOf(long roleId) {
        Account role = getCurrentRole();
        return role.superuser() || getRoles().collectInheritedRoles(role).containsKey(roleId);
    }

    /** Ownership ends with the relation, although its policies may not. */
    public boolean ownsRelation(long relationId) {
        return hasRightsOf(
                catalog.findRelationName(relationId).isPresent()
                        ? catalog.getAccess(relationId).ownerId()
                        : Account.ADMIN_ID);
    }

    public boolean hasPrivilege(long relationId, Privilege privilege) {
        return ownsRelation(relationId) || hasGrant(relationId, privilege);
    }

    /** A temporary schema needs no privilege, since only its session can name it. */
    public boolean hasSchemaPrivilege(Schema schema, Privilege privilege) {
        return schema.isTemporary()
                || (schema.id() == Schema.PUBLIC.id() && privilege == Privilege.USAGE)
                || hasRightsOf(schema.ownerId())
                || hasGrant(schema.id(), privilege);
    }

    public boolean hasDatabasePrivilege(Privilege privilege) {
        return isSuperuser() || hasGrant(Schema.DATABASE_ID, privilege);
    }

    public void checkDatabasePrivilege(Privilege privilege) {
        if (!hasDatabasePrivilege(privilege)) {
            throw createPrivilegeError("database sonmar", privilege);
        }
    }

    /** Returns the IDs of the columns of a table or view that the role may read, or null if it may read all. */
    public @Nullable Set<Integer> findReadableColumns(long relationId) {
        return hasPrivilege(relationId, Privilege.READ)
                ? null
                : streamGrantees()
                        .flatMap(account -> account.columnGrants().getOrDefault(relationId, Set.of()).stream())
                        .collect(Collectors.toSet());
    }

    /** Returns the policies of a table that apply to the role, or null if it is exempt from row security. */
    public @Nullable List<RowPolicy> findPolicies(long tableId) {
        RelationAccess access = catalog.getAccess(tableId);
        if (!access.options().contains(AccessOption.ROW_SECURITY)
                || isSuperuser()
                || getCurrentRole().hasFlag(RoleFlag.BYPASSRLS)
                || (!access.options().contains(AccessOption.FORCE_ROW_SECURITY) && ownsRelation(tableId))) {
            return null;
        }
        Set<Long> roleIds = getRoles().collectInheritedRoles(getCurrentRole()).keySet();
        return access.policies().stream()
                .filter(policy -> policy.roleIds().contains(RowPolicy.PUBLIC_ID)
                        || !Collections.disjoint(policy.roleIds(), roleIds))
                .toList();
    }

    /** Returns whether the role may read every row and column of {@code table}. */
    public boolean canReadAll(TableDefinition table) {
        return hasPrivilege(table.id(), Privilege.READ) && findPolicies(table.id()) == null;
    }

    /** Checks a use of the whole table. A role to which row security applies reads only through queries, and does not write. */
    public void checkPrivilege(TableDefinition table, Privilege privilege) {
        if (isSuperuser()) {
            return;
        }
        checkRelationPrivilege(table.id(), table.name(), privilege);
        if (privilege != Privilege.ADMIN && findPolicies(table.id()) != null) {
            throw (privilege == Privilege.READ ? SqlState.INSUFFICIENT_PRIVILEGE : SqlState.FEATURE_NOT_SUPPORTED)
                    .toException(
                            "row security of table \"%s\" applies to user \"%s\", which can therefore only query it; other uses need its owner or BYPASSRLS",
                            table.name(), user.getCurrentName());
        }
    }

    public void checkRelationPrivilege(long relationId, String name, Privilege privilege) {
        checkSchemaPrivilege(catalog.getSchemaOf(name), Privilege.USAGE);
        if (!hasPrivilege(relationId, privilege)) {
            throw createPrivilegeError(
                    (catalog.findView(relationId).isPresent() ? "view " : "table ") + name, privilege);
        }
    }

    public void checkSchemaPrivilege(Schema schema, Privilege privilege) {
        if (!hasSchemaPrivilege(schema, privilege)) {
            throw createPrivilegeError("schema " + schema.name(), privilege);
        }
    }

    /** {@code objectLabel} is the kind and the name of an object that the role {@code ownerId} owns. */
    public void checkOwner(long ownerId, String objectLabel) {
        if (!hasRightsOf(ownerId)) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException("must be owner of %s", objectLabel);
        }
    }

    public void checkMember(Account role) {
        if (!isSuperuser() && !getRoles().isMember(getCurrentRole(), role.id())) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException("must be member of role \"%s\"", role.name());
        }
    }

    public void checkSuperuser() {
        if (!isSuperuser()) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "permission denied: the statement needs a superuser, and user \"%s\" is none",
                    user.getCurrentName());
        }
    }

    /** Returns the name that a statement's {@code roleName}, which may be a keyword, denotes. */
    String resolveRoleName(String roleName) {
        return switch (roleName) {
            case AccountStatement.CURRENT_USER -> user.getCurrentName();
            case AccountStatement.SESSION_USER -> user.name();
            default -> roleName;
        };
    }

    /** Returns the role that a statement's {@code roleName} denotes, or throws SQLSTATE 42704. */
    public Account resolveRole(String roleName) {
        return getRoles().getRole(resolveRoleName(roleName));
    }

    private boolean hasGrant(long objectId, Privilege privilege) {
        return streamGrantees().anyMatch(account -> account.hasPrivilege(objectId, privilege));
    }

    private Stream<Account> streamGrantees() {
        return Stream.concat(
                getRoles().collectInheritedRoles(getCurrentRole()).values().stream(),
                catalog.findAccount(Account.PUBLIC_NAME).stream());
    }

    private SonmarException createPrivilegeError(String objectLabel, Privilege privilege) {
        return SqlState.INSUFFICIENT_PRIVILEGE.toException(
                "permission denied for %s: user \"%s\" lacks the %s privilege",
                objectLabel, user.getCurrentName(), privilege);
    }
}
