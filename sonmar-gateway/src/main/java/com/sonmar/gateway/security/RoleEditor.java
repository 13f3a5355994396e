package com.sonmar.gateway.security;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.pgwire.ScramVerifier;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.ChangeMembership;
import com.sonmar.sql.statement.AccountStatement.RoleOptions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks and applies the statements that create, alter and drop roles, or change their members. */
record RoleEditor(AccessDraft draft) {
    private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

    void applyStatement(AccountStatement.RoleStatement statement) {
        switch (statement) {
            case AccountStatement.CreateRole create -> createRole(create);
            case AccountStatement.AlterRole(String name, RoleOptions options) -> {
                boolean changesOnlyPassword =
                        options.superuser() == null && options.flags().isEmpty() && options.connectionLimit() == null;
                applyOptions(editManagedRole(name, changesOnlyPassword), options);
            }
            case AccountStatement.SetRoleSetting set -> {
                Map<String, String> settings = editManagedRole(set.name(), true).settings;
                if (set.setting() == null) {
                    settings.clear();
                } else {
                    settings.compute(set.setting(), (_, _) -> set.value());
                }
            }
            case AccountStatement.DropRole drop -> dropRoles(drop);
            case ChangeMembership change -> changeMemberships(change);
        }
    }

    private void createRole(AccountStatement.CreateRole create) {
        String name = create.name();
        checkRoleManager(false);
        AccessDraft.checkNotReserved(name);
        if (name.equals("none")) {
            throw SqlState.RESERVED_NAME.toException("role name \"none\" is reserved");
        }
        if (draft.getCatalog().findAccount(name).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.toException("role \"%s\" already exists", name);
        }
        if (name.contains(":")) {
            throw SqlState.INVALID_NAME.toException(
                    "role name \"%s\" has a colon, which HTTP authentication cannot carry", name);
        }
        applyOptions(draft.createAccount(name), create.options());
        create.memberships().forEach(this::changeMemberships);
    }

    private AccountDraft editManagedRole(String name, boolean allowsSelf) {
        Permissions permissions = draft.getPermissions();
        if (!allowsSelf
                || !permissions
                        .resolveRoleName(name)
                        .equals(permissions.getCurrentRole().name())) {
            checkRoleManager(false);
            checkRoleManager(draft.editRole(name).superuser);
        }
        return draft.editRole(name);
    }

    private void applyOptions(AccountDraft role, RoleOptions options) {
        if (options.superuser() != null || options.flags().containsKey(RoleFlag.BYPASSRLS)) {
            checkRoleManager(role.superuser
                    || Boolean.TRUE.equals(options.superuser())
                    || role.flags.contains(RoleFlag.BYPASSRLS)
                    || options.flags().getOrDefault(RoleFlag.BYPASSRLS, false));
        }
        if (options.password() != null) {
            role.verifier = createVerifier(options.password());
        }
        role.superuser = Objects.requireNonNullElse(options.superuser(), role.superuser);
        role.connectionLimit = Objects.requireNonNullElse(options.connectionLimit(), role.connectionLimit);
        role.flags.removeAll(options.flags().keySet());
        role.flags.addAll(Maps.filterValues(options.flags(), isSet -> isSet).keySet());
    }

    /** A role's grants end with it. The objects of a superuser pass to the built-in user, which has the same rights. */
    private void dropRoles(AccountStatement.DropRole drop) {
        checkRoleManager(false);
        drop.names().forEach(AccessDraft::checkNotReserved);
        Catalog catalog = draft.getCatalog();
        Roles roles = new Roles(catalog);
        List<Account> droppedRoles = drop.names().stream()
                .distinct()
                .filter(name -> !drop.ifExists() || roles.findRole(name).isPresent())
                .map(roles::getRole)
                .toList();
        OwnerEditor owners = new OwnerEditor(draft);
        for (Account role : droppedRoles) {
            checkRoleManager(role.superuser());
            if (role.superuser()) {
                owners.reassignObjects(role, Roles.ADMIN);
            }
            owners.checkNoDependentObject(role);
        }
        Set<Long> droppedIds = droppedRoles.stream().map(Account::id).collect(Collectors.toSet());
        for (Account account : catalog.getAccounts()) {
            if (!Collections.disjoint(account.profile().memberships().keySet(), droppedIds)
                    || account.defaultGrants().stream().anyMatch(grant -> droppedIds.contains(grant.creatorId()))) {
                draft.editAccount(account).memberships.keySet().removeAll(droppedIds);
                draft.editAccount(account).defaultGrants.removeIf(grant -> droppedIds.contains(grant.creatorId()));
            }
        }
        droppedRoles.forEach(role -> draft.addEdit(CatalogEdit.forRemoval(role.id())));
    }

    private void changeMemberships(ChangeMembership change) {
        Roles roles = draft.previewRoles();
        for (String roleName : change.roleNames()) {
            Account role = roles.getRole(draft.getPermissions().resolveRoleName(roleName));
            if (role.superuser() || !hasAdminOption(role)) {
                checkRoleManager(role.superuser());
            }
            for (String memberName : change.memberNames()) {
                AccountDraft member = draft.editRole(memberName);
                if (change.isGrant()) {
                    if (roles.isMember(role, member.id)) {
                        throw SqlState.INVALID_GRANT_OPERATION.toException(
                                "role \"%s\" is a member of role \"%s\"", role.name(), member.name);
                    }
                    member.memberships.merge(role.id(), change.adminOption(), Boolean::logicalOr);
                } else {
                    member.memberships.computeIfPresent(
                            role.id(), (_, _) -> change.adminOption() ? Boolean.FALSE : null);
                }
            }
        }
    }

    private boolean hasAdminOption(Account role) {
        Permissions permissions = draft.getPermissions();
        return permissions.getRoles().collectRoles(permissions.getCurrentRole(), _ -> true).values().stream()
                .anyMatch(member -> member.profile().memberships().getOrDefault(role.id(), false));
    }

    private void checkRoleManager(boolean needsSuperuser) {
        if (needsSuperuser || !draft.getPermissions().getCurrentRole().hasFlag(RoleFlag.CREATEROLE)) {
            draft.getPermissions().checkSuperuser();
        }
    }

    private static @Nullable String createVerifier(String password) {
        if (MD5_HASH.matcher(password).matches()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "MD5 password hashes are not supported; use SCRAM-SHA-256");
        }
        if (password.isEmpty()) {
            return null;
        }
        return (password.startsWith(ScramVerifier.PREFIX)
                        ? ScramVerifier.parseText(password)
                        : ScramVerifier.hashPassword(password))
                .toText();
    }
}
