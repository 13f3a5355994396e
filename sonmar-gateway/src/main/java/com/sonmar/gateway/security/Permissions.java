package com.sonmar.gateway.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.metadata.Catalog;

/**
 * What a user may do. {@code catalog} is the latest that the gateway knows after the statement's cut round, and never that
 * of an older cut, so a token grants nothing.
 */
public record Permissions(User user, Catalog catalog) {
    public boolean isSuperuser() {
        return user.id() == User.ADMIN.id() || getAccount().superuser();
    }

    /** Returns whether the user may see and cancel the statements of the user with {@code userId}. */
    public boolean canAccessStatementsOf(long userId) {
        return isSuperuser() || userId == user.id();
    }

    public boolean hasPrivilege(TableDefinition table, Privilege privilege) {
        return isSuperuser()
                || getAccount().hasPrivilege(table.id(), privilege)
                || catalog.findAccount(Account.PUBLIC_NAME)
                        .filter(everyone -> everyone.hasPrivilege(table.id(), privilege))
                        .isPresent();
    }

    public void checkPrivilege(TableDefinition table, Privilege privilege) {
        if (!hasPrivilege(table, privilege)) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "permission denied for table %s: user \"%s\" lacks the %s privilege",
                    table.name(), user.name(), privilege);
        }
    }

    public void checkSuperuser() {
        if (!isSuperuser()) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "permission denied: the statement needs a superuser, and user \"%s\" is none", user.name());
        }
    }

    /** Throws SQLSTATE 28000 if the user has been dropped. */
    private Account getAccount() {
        return catalog.findAccount(user.name())
                .filter(account -> account.id() == user.id())
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                        "role \"%s\" has been dropped", user.name()));
    }
}
