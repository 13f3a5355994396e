package com.sonmar.localcluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses lines of {@code HOST ZONE ROLE[*COUNT]...}. */
final class HostList {
    private static final int MAX_NODES_PER_ROLE = 256;
    private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",;\"\uFEFF")))
            .omitEmptyStrings();
    private static final Pattern ROLE_FIELD = Pattern.compile("(.*?)(?:\\*(\\d{1,6}))?");

    /** A machine, with the role of each node that it runs. */
    record Host(String address, String zone, Multiset<Role> roles) {}

    private HostList() {}

    /** Returns the hosts in the order of their addresses, so that the order of the lines has no effect. */
    static List<Host> parseLines(List<String> lines) {
        Map<String, Host> hosts = new TreeMap<>();
        for (int index = 0; index < lines.size(); index++) {
            List<String> fields =
                    FIELDS.splitToList(lines.get(index).replaceFirst("#.*", "").toLowerCase(Locale.ROOT));
            boolean isHeader = fields.size() > 1 && fields.subList(0, 2).equals(List.of("host", "zone"));
            if (fields.isEmpty() || isHeader) {
                continue;
            }
            try {
                Host host = parseHost(fields);
                checkArgument(hosts.put(host.address(), host) == null, "host \"%s\" is listed twice", host.address());
            } catch (IllegalArgumentException e) {
                throw SqlState.CONFIG_FILE_ERROR.toException("line %d of the host list: %s", index + 1, e.getMessage());
            }
        }
        return List.copyOf(hosts.values());
    }

    private static Host parseHost(List<String> fields) {
        checkArgument(fields.size() >= 3, "expected HOST ZONE ROLE..., but found %s", fields);
        String address = fields.getFirst();
        checkArgument(
                InetAddresses.isInetAddress(address) || InternetDomainName.isValid(address),
                "host \"%s\" is neither a host name nor an IP address",
                address);
        String zone = fields.get(1);
        checkArgument(
                Arrays.stream(Role.values()).noneMatch(role -> role.getLabel().equals(zone)),
                "zone \"%s\" is the name of a role; expected HOST ZONE ROLE...",
                zone);
        Multiset<Role> roles = EnumMultiset.create(Role.class);
        fields.stream().skip(2).forEach(field -> addRole(roles, field));
        return new Host(address, zone, roles);
    }

    private static void addRole(Multiset<Role> roles, String field) {
        Matcher matcher = ROLE_FIELD.matcher(field);
        try {
            checkArgument(matcher.matches(), "expected ROLE or ROLE*COUNT");
            Role role = Role.parseLabel(matcher.group(1));
            int count = matcher.group(2) == null ? 1 : Integer.parseInt(matcher.group(2));
            checkArgument(
                    count > 0 && roles.count(role) + count <= MAX_NODES_PER_ROLE,
                    "expected 1 to %s nodes of a role on a host",
                    MAX_NODES_PER_ROLE);
            roles.add(role, count);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("invalid role \"" + field + "\": " + e.getMessage(), e);
        }
    }
}
