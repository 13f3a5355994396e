package com.sonmar.gateway;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the gateway role. */
public final class GatewaySettings {
    public static final Setting<Integer> MAX_CONNECTIONS = Setting.ofInteger(
            "gateway.max-connections",
            25_000,
            1,
            1_000_000,
            "SQL connections that one gateway accepts; at most 7,000 for each GiB of its heap, or 2,800 with TLS. The user sonmar may open 16 more.");
    public static final Setting<Long> MAX_MESSAGE_SIZE = Setting.ofByteSize(
            "gateway.max-message-size",
            "64MiB",
            "Largest SQL text, parameter list or /v1/query request; at most 1GiB.");
    public static final Setting<Long> MAX_HTTP_RESULT_SIZE = Setting.ofByteSize(
            "gateway.max-http-result-size", "64MiB", "Largest JSON result of /v1/query; at most 1GiB.");

    public static final Setting<Duration> DRAIN_TIMEOUT = Setting.ofDuration(
            "gateway.drain-timeout",
            "15s",
            "How long a draining gateway waits for its SQL sessions and HTTP requests to end.");

    public static final Setting<Integer> MIN_CONCURRENT_QUERIES = Setting.ofInteger(
            "gateway.min-concurrent-queries",
            32,
            1,
            1_000_000,
            "A gateway runs this many slow queries at once, plus one for each query that succeeded in the last second. Others wait, and are refused with SQLSTATE 53000 after a minute.");

    public static final Setting<Duration> OVERLOAD_LATENCY = Setting.ofDuration(
            "gateway.overload-latency",
            "500ms",
            "If normally fast queries take this long after a surge of their rate, or for a minute, the gateway refuses the excess with SQLSTATE 53000; 0s refuses none.");

    public static final Setting<Duration> SLOW_QUERY_TIME = Setting.ofDuration(
            "gateway.slow-query-time", "10s", "A query that takes this long is logged, as a failed one is.");

    public static final Setting<String> AUDIT_TABLE = Setting.ofText(
            "security.audit-table",
            "",
            "Table to which gateways append logins, DDL, erasures and denied statements. They create it. Empty turns the audit log off.");
    public static final Setting<String> LDAP_URL = Setting.ofText(
            "security.ldap-url",
            "",
            "`ldaps://HOST[:PORT]` of the server that checks the passwords of the members of security.ldap-role.");
    public static final Setting<String> LDAP_USER_DN = Setting.ofText(
            "security.ldap-user-dn",
            "",
            "Name with which a user binds to the LDAP server, in which `{user}` is the user's name.");
    public static final Setting<String> LDAP_ROLE = Setting.ofText(
            "security.ldap-role",
            "ldap_users",
            "Role whose direct and indirect members sign in through security.ldap-url.");

    public static final List<Setting<?>> ALL = List.of(
            MAX_CONNECTIONS,
            MIN_CONCURRENT_QUERIES,
            OVERLOAD_LATENCY,
            SLOW_QUERY_TIME,
            MAX_MESSAGE_SIZE,
            MAX_HTTP_RESULT_SIZE,
            DRAIN_TIMEOUT,
            AUDIT_TABLE,
            LDAP_URL,
            LDAP_USER_DN,
            LDAP_ROLE);

    private GatewaySettings() {}
}
