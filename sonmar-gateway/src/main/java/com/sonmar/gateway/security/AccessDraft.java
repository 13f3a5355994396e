package com.sonmar.gateway.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The edits of accounts, owners and policies that one statement has made so far. */
final class AccessDraft {
    private final User user;
    private final List<CatalogEdit> edits = new ArrayList<>();

    /** The catalog before the statement. */
    private final Catalog base;

    private final Map<String, AccountDraft> accountsByName = new LinkedHashMap<>();

    AccessDraft(Permissions permissions) {
        user = permissions.user();
        base = permissions.catalog();
    }

    /** Returns the user's permissions before the statement. */
    Permissions getPermissions() {
        return new Permissions(user, base);
    }

    Catalog getCatalog() {
        return base;
    }

    /** Like a table, an account takes the version that creates it as its ID. */
    AccountDraft createAccount(String name) {
        AccountDraft account = new AccountDraft(
                new Account(base.getVersion() + 1 + accountsByName.size(), name, null, false, Map.of()));
        accountsByName.put(name, account);
        return account;
    }

    /** Returns the role that a statement's {@code roleName} denotes, to change it. */
    AccountDraft editRole(String roleName) {
        String name = getPermissions().resolveRoleName(roleName);
        checkNotReserved(name);
        return accountsByName.get(name) instanceof AccountDraft account
                ? account
                : editAccount(new Roles(base).getRole(name));
    }

    /** Like {@link #editRole}, but also accepts {@code public}. */
    AccountDraft editGrantee(String roleName) {
        if (!roleName.equals(Account.PUBLIC_NAME)) {
            return editRole(roleName);
        }
        return accountsByName.get(roleName) instanceof AccountDraft account
                ? account
                : base.findAccount(roleName).map(this::editAccount).orElseGet(() -> createAccount(roleName));
    }

    AccountDraft editAccount(Account account) {
        return accountsByName.computeIfAbsent(account.name(), _ -> new AccountDraft(account));
    }

    /** Returns the roles with the changes so far. */
    Roles previewRoles() {
        return new Roles(base.withEdits(base.getVersion(), base.getContentVersion(), listEdits()));
    }

    /** Adds an edit, which follows those of the accounts. */
    void addEdit(CatalogEdit edit) {
        edits.add(edit);
    }

    List<CatalogEdit> listEdits() {
        return Stream.concat(
                        accountsByName.values().stream().map(account -> CatalogEdit.forObject(account.toAccount())),
                        edits.stream())
                .toList();
    }

    static void checkNotReserved(String name) {
        if (name.equals(User.ADMIN.name()) || name.equals(Account.PUBLIC_NAME)) {
            throw SqlState.RESERVED_NAME.toException("role \"%s\" is built in and cannot be changed", name);
        }
    }
}
