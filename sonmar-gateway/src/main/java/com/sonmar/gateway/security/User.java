package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.Account;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated user. The ID tells it from a later user of the same name.
 *
 * @param roleName the role of SET ROLE, or null if the user acts as itself
 */
public record User(long id, String name, @Nullable String roleName) {
    /** The superuser that the configuration defines. It has no account in the catalog. */
    public static final User ADMIN = new User(Account.ADMIN_ID, "sonmar");

    public User(long id, String name) {
        this(id, name, null);
    }

    /** Returns the value of {@code current_user}. */
    public String getCurrentName() {
        return roleName == null ? name : roleName;
    }
}
