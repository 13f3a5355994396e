package com.sonmar.gateway.pgcatalog;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.security.DefaultGrant;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.gateway.security.Roles;
import com.sonmar.gateway.security.User;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows and columns of {@code pg_catalog} that describe roles, grants and policies. */
final class AccessRows {
    private static final String OWNER_PRIVILEGES = "arwdDxt";

    private AccessRows() {}

    static Stream<CatalogRow> listRoles(CatalogSnapshot snapshot) {
        return snapshot.streamUsers()
                .map(role -> new CatalogRow()
                        .withZeroDefaults()
                        .set("oid", ObjectIds.forUser(role.id()))
                        .set("rolname", role.name())
                        .set("rolsuper", role.superuser())
                        .set("rolinherit", !role.hasFlag(RoleFlag.NOINHERIT))
                        .set("rolcreaterole", role.id() == Account.ADMIN_ID || role.hasFlag(RoleFlag.CREATEROLE))
                        .set("rolcanlogin", !role.hasFlag(RoleFlag.NOLOGIN))
                        .set("rolbypassrls", role.hasFlag(RoleFlag.BYPASSRLS))
                        .set("rolconnlimit", role.profile().connectionLimit())
                        .set("rolconfig", listSettings(role))
                        .set("rolpassword", "********"));
    }

    static Stream<CatalogRow> listUsers(CatalogSnapshot snapshot) {
        return snapshot.streamUsers()
                .filter(role -> !role.hasFlag(RoleFlag.NOLOGIN))
                .map(user -> new CatalogRow()
                        .withZeroDefaults()
                        .set("usesysid", ObjectIds.forUser(user.id()))
                        .set("usename", user.name())
                        .set("usesuper", user.superuser())
                        .set("usebypassrls", user.hasFlag(RoleFlag.BYPASSRLS))
                        .set("useconfig", listSettings(user))
                        .set("passwd", "********"));
    }

    static Stream<CatalogRow> listRoleSettings(CatalogSnapshot snapshot) {
        return snapshot.streamUsers()
                .filter(role -> !role.profile().settings().isEmpty())
                .map(role -> new CatalogRow()
                        .withZeroDefaults()
                        .set("setrole", ObjectIds.forUser(role.id()))
                        .set("setconfig", listSettings(role)));
    }

    static Stream<CatalogRow> listMemberships(CatalogSnapshot snapshot) {
        return snapshot.streamUsers()
                .flatMap(member -> new TreeMap<>(member.profile().memberships())
                        .entrySet().stream()
                                .map(membership -> new CatalogRow()
                                        .set("roleid", ObjectIds.forUser(membership.getKey()))
                                        .set("member", ObjectIds.forUser(member.id()))
                                        .set("grantor", ObjectIds.OWNER)
                                        .set("admin_option", membership.getValue())));
    }

    static Stream<CatalogRow> listDefaultGrants(CatalogSnapshot snapshot) {
        record Scope(long creatorId, @Nullable Long schemaId) {}
        Catalog catalog = snapshot.context().getCatalog();
        Stream<Scope> scopes = catalog.getAccounts().stream()
                .flatMap(account -> account.defaultGrants().stream())
                .filter(grant -> grant.schemaId() == null
                        || catalog.getSchemas().stream().map(Schema::id).anyMatch(grant.schemaId()::equals))
                .map(grant -> new Scope(grant.creatorId(), grant.schemaId()))
                .distinct();
        return Streams.mapWithIndex(
                scopes,
                (scope, index) -> new CatalogRow()
                        .withZeroDefaults()
                        .set("oid", index + 1)
                        .set("defaclrole", ObjectIds.forUser(scope.creatorId()))
                        .set("defaclnamespace", scope.schemaId() == null ? null : ObjectIds.forSchema(scope.schemaId()))
                        .set("defaclobjtype", "r")
                        .set(
                                "defaclacl",
                                listAclItems(
                                        catalog,
                                        scope.creatorId(),
                                        scope.schemaId() == null ? OWNER_PRIVILEGES : "",
                                        (account, privilege) -> account.defaultGrants()
                                                .contains(new DefaultGrant(
                                                        scope.creatorId(), scope.schemaId(), privilege)))));
    }

    static Stream<CatalogRow> listPolicies(CatalogSnapshot snapshot) {
        return snapshot.streamTables()
                .flatMap(table -> table.access().policies().stream()
                        .map(policy -> new CatalogRow()
                                .set("oid", Integer.toUnsignedLong(Objects.hash(table.oid(), policy.name())))
                                .set("polname", policy.name())
                                .set("polrelid", table.oid())
                                .set("polcmd", policy.selectOnly() ? "r" : "*")
                                .set("polpermissive", policy.permissive())
                                .set(
                                        "polroles",
                                        policy.roleIds().stream()
                                                .map(id -> id == RowPolicy.PUBLIC_ID ? 0 : ObjectIds.forUser(id))
                                                .sorted()
                                                .toList())
                                .set("polqual", snapshot.formatCondition(table, policy))));
    }

    static Stream<CatalogRow> listPolicyDefinitions(CatalogSnapshot snapshot) {
        Roles roles = new Roles(snapshot.context().getCatalog());
        return snapshot.streamTables()
                .flatMap(table -> table.access().policies().stream()
                        .map(policy -> new CatalogRow()
                                .set("schemaname", table.schema())
                                .set("tablename", table.name())
                                .set("policyname", policy.name())
                                .set("permissive", policy.permissive() ? "PERMISSIVE" : "RESTRICTIVE")
                                .set(
                                        "roles",
                                        policy.roleIds().stream()
                                                .map(id -> id == RowPolicy.PUBLIC_ID
                                                        ? Account.PUBLIC_NAME
                                                        : roles.getRoleName(id))
                                                .sorted()
                                                .toList())
                                .set("cmd", policy.selectOnly() ? "SELECT" : "ALL")
                                .set("qual", snapshot.formatCondition(table, policy))));
    }

    /** Returns {@code relacl}. */
    static @Nullable List<String> findRelationAcl(Catalog catalog, RelationAccess access) {
        return findAcl(
                listAclItems(
                        catalog,
                        access.ownerId(),
                        OWNER_PRIVILEGES,
                        (account, privilege) -> account.hasPrivilege(access.relationId(), privilege)),
                1);
    }

    /** Returns {@code attacl}. */
    static @Nullable List<String> findColumnAcl(
            Catalog catalog, RelationAccess access, List<Account> grantees, int columnId) {
        return findAcl(
                grantees.stream()
                        .filter(account -> account.columnGrants()
                                .getOrDefault(access.relationId(), Set.of())
                                .contains(columnId))
                        .map(account ->
                                formatAclItem(account.name(), "r", new Roles(catalog).getRoleName(access.ownerId())))
                        .toList(),
                0);
    }

    /** Returns {@code nspacl}. */
    static @Nullable List<String> findSchemaAcl(Catalog catalog, Schema schema) {
        boolean isPublic = schema.equals(Schema.PUBLIC);
        List<String> items = listAclItems(
                catalog,
                schema.ownerId(),
                "UC",
                (account, privilege) -> account.hasPrivilege(schema.id(), privilege)
                        || (isPublic
                                && privilege == Privilege.USAGE
                                && account.name().equals(Account.PUBLIC_NAME)));
        if (isPublic && catalog.findAccount(Account.PUBLIC_NAME).isEmpty()) {
            items.add(1, formatAclItem(Account.PUBLIC_NAME, "U", User.ADMIN.name()));
        }
        return findAcl(items, 1);
    }

    /** An ACL with only its default items is NULL. */
    private static @Nullable List<String> findAcl(List<String> items, int defaultItemCount) {
        return items.size() > defaultItemCount ? items : null;
    }

    private static List<String> listAclItems(
            Catalog catalog, long ownerId, String ownerLetters, BiPredicate<Account, Privilege> isGranted) {
        String ownerName = new Roles(catalog).getRoleName(ownerId);
        List<String> items = new ArrayList<>(
                ownerLetters.isEmpty() ? List.of() : List.of(formatAclItem(ownerName, ownerLetters, ownerName)));
        for (Account account : catalog.getAccounts()) {
            String granted = Arrays.stream(Privilege.values())
                    .filter(privilege -> isGranted.test(account, privilege))
                    .map(AccessRows::toLetters)
                    .collect(Collectors.joining());
            if (!granted.isEmpty() && (account.id() != ownerId || ownerLetters.isEmpty())) {
                items.add(formatAclItem(
                        account.name(), CharMatcher.anyOf(granted).retainFrom(OWNER_PRIVILEGES + "UC"), ownerName));
            }
        }
        return items;
    }

    private static String toLetters(Privilege privilege) {
        return switch (privilege) {
            case READ -> "r";
            case WRITE -> "awd";
            case ADMIN -> "Dxt";
            case CREATE -> "C";
            case USAGE -> "U";
            case TEMPORARY -> "T";
        };
    }

    private static String formatAclItem(String granteeName, String letters, String grantorName) {
        return (granteeName.equals(Account.PUBLIC_NAME) ? "" : quoteRoleName(granteeName)) + "=" + letters + "/"
                + quoteRoleName(grantorName);
    }

    private static String quoteRoleName(String name) {
        return name.matches("\\w+") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static @Nullable List<String> listSettings(Account role) {
        Map<String, String> settings = role.profile().settings();
        return settings.isEmpty()
                ? null
                : settings.entrySet().stream()
                        .map(setting -> setting.getKey() + "=" + setting.getValue())
                        .toList();
    }
}
