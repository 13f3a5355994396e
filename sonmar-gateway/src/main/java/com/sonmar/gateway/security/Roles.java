package com.sonmar.gateway.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.metadata.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The roles of {@code catalog}, with the built-in user, and the memberships among them. */
public record Roles(Catalog catalog) {
    static final Account ADMIN = new Account(User.ADMIN.id(), User.ADMIN.name(), null, true, Map.of());

    /** Returns the built-in user and every account that is a role. */
    public List<Account> listRoles() {
        return Stream.concat(
                        Stream.of(ADMIN),
                        catalog.getAccounts().stream()
                                .filter(account -> !account.name().equals(Account.PUBLIC_NAME)))
                .toList();
    }

    public Optional<Account> findRole(long id) {
        return id == ADMIN.id() ? Optional.of(ADMIN) : catalog.findAccount(id);
    }

    public Optional<Account> findRole(String name) {
        return name.equals(ADMIN.name())
                ? Optional.of(ADMIN)
                : catalog.findAccount(name).filter(_ -> !name.equals(Account.PUBLIC_NAME));
    }

    /** Returns the role, or throws SQLSTATE 42704. */
    public Account getRole(String name) {
        return findRole(name)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException("role \"%s\" does not exist", name));
    }

    /** Returns the name of a role. At an old cut it may have been dropped. */
    public String getRoleName(long id) {
        return findRole(id).map(Account::name).orElse("unknown");
    }

    /** Returns whether {@code member} is the role {@code roleId}, or directly or indirectly a member of it. */
    public boolean isMember(Account member, long roleId) {
        return collectRoles(member, _ -> true).containsKey(roleId);
    }

    /** Returns {@code member} and the roles whose privileges it inherits, by ID. */
    public Map<Long, Account> collectInheritedRoles(Account member) {
        return collectRoles(member, role -> !role.hasFlag(RoleFlag.NOINHERIT));
    }

    /** Returns {@code member} and the roles that it reaches through the memberships of the roles that {@code isFollowed} accepts, by ID. */
    public Map<Long, Account> collectRoles(Account member, Predicate<Account> isFollowed) {
        Map<Long, Account> rolesById = new HashMap<>();
        Deque<Account> pending = new ArrayDeque<>(List.of(member));
        while (!pending.isEmpty()) {
            Account role = pending.pop();
            if (rolesById.putIfAbsent(role.id(), role) == null && isFollowed.test(role)) {
                role.profile().memberships().keySet().forEach(id -> findRole(id).ifPresent(pending::add));
            }
        }
        return rolesById;
    }
}
