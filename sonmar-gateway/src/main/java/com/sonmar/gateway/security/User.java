package com.sonmar.gateway.security;

/** An authenticated user. The ID tells it from a later user of the same name. */
public record User(long id, String name) {
    /** The superuser that the configuration defines. It has no account in the catalog. */
    public static final User ADMIN = new User(0, "sonmar");
}
