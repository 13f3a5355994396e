package com.sonmar.gateway.security;

import com.google.common.collect.Sets;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.DefaultGrant;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.common.security.RoleProfile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An account that a statement is changing. */
final class AccountDraft {
    final long id;
    final String name;
    final Map<Long, Set<Privilege>> grants;
    final Map<Long, Set<Integer>> columnGrants;
    final Set<DefaultGrant> defaultGrants;
    final Set<RoleFlag> flags;
    final Map<Long, Boolean> memberships;
    final Map<String, String> settings;

    @Nullable
    String verifier;

    boolean superuser;
    int connectionLimit;

    AccountDraft(Account account) {
        id = account.id();
        name = account.name();
        verifier = account.verifier();
        superuser = account.superuser();
        grants = new HashMap<>(account.grants());
        columnGrants = new HashMap<>(account.columnGrants());
        defaultGrants = new HashSet<>(account.defaultGrants());
        flags = new HashSet<>(account.profile().flags());
        connectionLimit = account.profile().connectionLimit();
        memberships = new HashMap<>(account.profile().memberships());
        settings = new LinkedHashMap<>(account.profile().settings());
    }

    /** Adds {@code elements} to the set of {@code objectId}, or removes them from it. An empty set has no entry. */
    static <T> void changeSet(Map<Long, Set<T>> setsById, long objectId, boolean adds, Set<T> elements) {
        Set<T> held = setsById.getOrDefault(objectId, Set.of());
        Set<T> changed = Set.copyOf(adds ? Sets.union(held, elements) : Sets.difference(held, elements));
        setsById.compute(objectId, (_, _) -> changed.isEmpty() ? null : changed);
    }

    Account toAccount() {
        return new Account(
                id,
                name,
                verifier,
                superuser,
                grants,
                columnGrants,
                defaultGrants,
                new RoleProfile(flags, connectionLimit, memberships, settings));
    }
}
