package com.sonmar.common.security;

import java.util.Map;
import java.util.Set;

/**
 * A role's attributes and the roles of which it is a direct member.
 *
 * @param connectionLimit negative for no limit
 * @param memberships whether the role has the ADMIN OPTION, by the ID of the role that it is a member of
 * @param settings the values with which its sessions start, by name
 */
public record RoleProfile(
        Set<RoleFlag> flags, int connectionLimit, Map<Long, Boolean> memberships, Map<String, String> settings) {
    public static final RoleProfile DEFAULT = new RoleProfile(Set.of(), -1, Map.of(), Map.of());
}
