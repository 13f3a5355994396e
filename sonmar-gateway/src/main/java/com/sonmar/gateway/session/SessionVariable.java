package com.sonmar.gateway.session;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.time.SqlTimeZone;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.union.Cut;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A run-time parameter of a session. A value that the engine would not honor is refused. */
enum SessionVariable {
    APPLICATION_NAME("application_name", "", value -> value),
    BYTEA_OUTPUT("bytea_output", "hex", allowOnly("hex")),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", SessionVariable::parseBoolean),
    CLIENT_ENCODING("client_encoding", "UTF8", SessionVariable::parseEncoding),
    CLIENT_MIN_MESSAGES(
            "client_min_messages",
            "notice",
            allowOnly("debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error")),
    DATE_STYLE("DateStyle", "ISO, MDY", SessionVariable::parseDateStyle),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", allowOnly("heap")),
    DEFAULT_TABLESPACE("default_tablespace", "", allowOnly("", "pg_default")),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed", SessionVariable::parseIsolation),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", SessionVariable::parseBoolean),
    /** Every positive value selects the shortest text that reads back exactly. */
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", allowOnly("1", "2", "3")),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0", SessionVariable::parseTimeout),
    IN_HOT_STANDBY("in_hot_standby", "off", null),
    INTEGER_DATETIMES("integer_datetimes", "on", null),
    INTERVAL_STYLE("IntervalStyle", "postgres", allowOnly("postgres")),
    IS_SUPERUSER("is_superuser", "on", null),
    /** This and the next six tune PostgreSQL's execution, and change no result. */
    JIT("jit", "off", SessionVariable::parseBoolean),
    ENABLE_HASHJOIN("enable_hashjoin", "on", SessionVariable::parseBoolean),
    ENABLE_MERGEJOIN("enable_mergejoin", "on", SessionVariable::parseBoolean),
    ENABLE_NESTLOOP("enable_nestloop", "on", SessionVariable::parseBoolean),
    ENABLE_SEQSCAN("enable_seqscan", "on", SessionVariable::parseBoolean),
    MAX_PARALLEL_WORKERS_PER_GATHER(
            "max_parallel_workers_per_gather", "2", value -> Integer.toString(Integer.parseInt(value))),
    WORK_MEM("work_mem", "4MB", value -> value),
    LC_COLLATE("lc_collate", "C", null),
    LC_CTYPE("lc_ctype", "C", null),
    /** No statement waits for a lock, so every value is honored. */
    LOCK_TIMEOUT("lock_timeout", "0", SessionVariable::parseTimeout),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
    MAX_INDEX_KEYS("max_index_keys", "32", null),
    /** pg_dump sets it, and quotes the names of its own statements. Those in stored texts stay as they were written. */
    QUOTE_ALL_IDENTIFIERS("quote_all_identifiers", "off", SessionVariable::parseBoolean),
    ROLE("role", "none", value -> value),
    ROW_SECURITY("row_security", "on", SessionVariable::parseBoolean),
    /** PostgreSQL's default starts with "$user", which would make clients take the schema sonmar for visible. */
    SEARCH_PATH("search_path", "public", SearchPath::checkValue),
    SERVER_ENCODING("server_encoding", "UTF8", null),
    SERVER_VERSION("server_version", "15.0", null),
    SERVER_VERSION_NUM("server_version_num", "150000", null),
    SESSION_AUTHORIZATION("session_authorization", "", null),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", null),
    CACHE("sonmar.cache", "on", SessionVariable::parseBoolean),
    CUT(
            "sonmar.cut",
            "",
            value -> Cut.hasTokenPrefix(value) ? Cut.parseToken(value).toToken() + Cut.getClusterSuffix(value) : value),
    IDEMPOTENCY_KEY("sonmar.idempotency_key", "", value -> value),
    LAST_CUT("sonmar.last_cut", "", null),
    STANDARD_CONFORMING_STRINGS(
            "standard_conforming_strings", "on", value -> allowOnly("on").apply(parseBoolean(value))),
    STATEMENT_TIMEOUT("statement_timeout", "0", SessionVariable::parseTimeout),
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on", SessionVariable::parseBoolean),
    /** A commit always waits for a quorum, which meets every level. */
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", allowOnly("on", "off", "local", "remote_write", "remote_apply")),
    TIME_ZONE("TimeZone", "UTC", value -> SqlTimeZone.of(value).getName()),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", SessionVariable::parseIsolation),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", SessionVariable::parseBoolean),
    XML_OPTION("xmloption", "content", allowOnly("content", "document"));

    /** The variables that ParameterStatus messages report. */
    static final List<SessionVariable> REPORTED = List.of(
            APPLICATION_NAME,
            CLIENT_ENCODING,
            DATE_STYLE,
            DEFAULT_TRANSACTION_READ_ONLY,
            IN_HOT_STANDBY,
            INTEGER_DATETIMES,
            INTERVAL_STYLE,
            IS_SUPERUSER,
            SERVER_ENCODING,
            SERVER_VERSION,
            SESSION_AUTHORIZATION,
            STANDARD_CONFORMING_STRINGS,
            TIME_ZONE);

    private static final Map<String, SessionVariable> BY_NAME = Arrays.stream(values())
            .collect(Collectors.toMap(variable -> variable.sqlName.toLowerCase(Locale.ROOT), variable -> variable));
    private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)\\s*([a-z]*)");
    /** In descending order of length. */
    private static final List<Map.Entry<String, Long>> MILLIS_BY_UNIT = List.of(
            Map.entry("d", 86_400_000L),
            Map.entry("h", 3_600_000L),
            Map.entry("min", 60_000L),
            Map.entry("s", 1000L),
            Map.entry("ms", 1L));

    private final String sqlName;
    private final String defaultValue;
    private final @Nullable UnaryOperator<String> parser;

    /** A variable without a {@code parser} is read-only. */
    SessionVariable(String sqlName, String defaultValue, @Nullable UnaryOperator<String> parser) {
        this.sqlName = sqlName;
        this.defaultValue = defaultValue;
        this.parser = parser;
    }

    static Optional<SessionVariable> findByName(String name) {
        return Optional.ofNullable(BY_NAME.get(name.toLowerCase(Locale.ROOT)));
    }

    String getSqlName() {
        return sqlName;
    }

    String getDefaultValue() {
        return defaultValue;
    }

    boolean isReadOnly() {
        return parser == null;
    }

    /** Returns the value as SHOW prints it. */
    String parseValue(String value) {
        try {
            return requireNonNull(parser).apply(value);
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid value for parameter \"%s\": \"%s\"; %s", sqlName, value, e.getMessage());
        } catch (UnsupportedOperationException e) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "value \"%s\" of parameter \"%s\" is not supported; %s", value, sqlName, e.getMessage());
        }
    }

    /** Converts a timeout such as {@code 1500}, {@code 1.5s} or {@code 2min} to milliseconds, rounding up. */
    static long parseTimeoutMillis(String value) {
        Matcher matcher = TIMEOUT.matcher(value.strip());
        checkArgument(matcher.matches(), "expected a number that is not negative, and optionally a unit");
        String unitName = matcher.group(2).isEmpty() ? "ms" : matcher.group(2);
        long unitMillis = MILLIS_BY_UNIT.stream()
                .filter(unit -> unit.getKey().equals(unitName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected one of the units ms, s, min, h and d"))
                .getValue();
        double millis = Math.ceil(new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(unitMillis))
                .doubleValue());
        checkArgument(millis <= Integer.MAX_VALUE, "expected at most %s ms", Integer.MAX_VALUE);
        return (long) millis;
    }

    private static String parseTimeout(String value) {
        long millis = parseTimeoutMillis(value);
        return MILLIS_BY_UNIT.stream()
                .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
                .map(unit -> millis / unit.getValue() + unit.getKey())
                .findFirst()
                .orElse("0");
    }

    private static UnaryOperator<String> allowOnly(String... supportedValues) {
        return value -> Arrays.stream(supportedValues)
                .filter(value.strip()::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new UnsupportedOperationException("use " + String.join(" or ", supportedValues)));
    }

    private static String parseBoolean(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default -> throw new IllegalArgumentException("expected on or off");
        };
    }

    /** SQL_ASCII means no conversion, so it too sends and expects UTF-8. */
    private static String parseEncoding(String value) {
        return switch (value.replaceAll("[^A-Za-z0-9]", "").toUpperCase(Locale.ROOT)) {
            case "UTF8", "UNICODE" -> "UTF8";
            case "SQLASCII" -> "SQL_ASCII";
            default -> throw new UnsupportedOperationException("use UTF8");
        };
    }

    private static String parseDateStyle(String value) {
        if (!splitList(value.toUpperCase(Locale.ROOT)).allMatch(Set.of("ISO", "MDY", "US")::contains)) {
            throw new UnsupportedOperationException("use ISO, MDY");
        }
        return "ISO, MDY";
    }

    private static String parseIsolation(String value) {
        return allowOnly("read uncommitted", "read committed", "repeatable read")
                .apply(value);
    }

    private static Stream<String> splitList(String value) {
        return Arrays.stream(value.split(",", -1)).map(String::strip);
    }
}
