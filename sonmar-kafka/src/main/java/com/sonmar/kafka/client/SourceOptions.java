package com.sonmar.kafka.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.sonmar.common.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The options of a Kafka source. The constructor rejects invalid ones. */
public record SourceOptions(Map<String, String> values) {
    /** The options that ALTER cannot change. */
    public static final Set<String> FIXED_NAMES = Set.of("topic", "format", "tasks", "start");

    private static final String CLIENT_PREFIX = "kafka.";
    private static final String ADDRESS = "[\\w.:\\[\\]-]+";

    /** An invalid value of these may be or hold a credential, so it is not quoted. */
    private static final Set<String> SENSITIVE_NAMES = Set.of(
            "connector_url",
            "connector_authorization",
            "database_url",
            "database_password",
            "schema_registry",
            "schema_registry_authorization");

    /** The options of the check of a Debezium source's connector and database. */
    public static final Set<String> CHECK_NAMES = ImmutableSet.of(
            "connector_url", "connector_authorization", "database_url", "database_password", "checked", "source_table");

    private static final Map<String, Rule> RULES = ImmutableMap.<String, Rule>builder()
            .put("brokers", new Rule(null, ".+", "HOST:PORT pairs"))
            .put("topic", new Rule(null, "[\\w.-]+", "a topic name"))
            .put("format", new Rule("json", "json|debezium|avro", "json, debezium or avro"))
            .put("schema_registry", new Rule("", "https?://" + ADDRESS + "(?:/[\\w.~%-]+)*/?", "http[s]://HOST:PORT"))
            .put("schema_registry_authorization", new Rule("", ClientSecrets.REFERENCE.pattern(), "${secret:FILE}"))
            .put("tasks", new Rule("4", "[1-9]\\d?", "1 to 99"))
            .put(
                    "start",
                    new Rule(
                            "earliest",
                            "earliest|latest|\\d{1,9}:\\d{1,18}(?:, *\\d{1,9}:\\d{1,18})*+",
                            "earliest, latest or PARTITION:OFFSET pairs"))
            .put("unknown_fields", new Rule("reject", "reject|ignore", "reject or ignore"))
            .put("paused", new Rule("false", "true|false", "true or false"))
            .put("checked", new Rule("true", "true|false", "true or false"))
            .put(
                    "connector_url",
                    new Rule(
                            "",
                            "https?://" + ADDRESS + "(?:/[\\w.~%-]+)*/connectors/[\\w.~%-]+",
                            "http[s]://HOST:PORT/connectors/NAME"))
            .put("connector_authorization", new Rule("", ClientSecrets.REFERENCE.pattern(), "${secret:FILE}"))
            .put(
                    "database_url",
                    new Rule(
                            "",
                            "jdbc:postgresql://" + ADDRESS
                                    + "/[\\w.%-]+(?:[?&](?:user|sslmode|sslrootcert|sslcert|sslkey)=[\\w./%@-]+)+",
                            "jdbc:postgresql://HOST:PORT/DATABASE?user=NAME, with no other parameters than sslmode, sslrootcert, sslcert and sslkey"))
            .put("database_password", new Rule("", ClientSecrets.REFERENCE.pattern(), "${secret:FILE}"))
            .put("source_table", new Rule("", ".+\\..+", "SCHEMA.TABLE"))
            .put("rejected_events", new Rule("stop", "stop|skip", "stop or skip"))
            .put("ambiguous_snapshot", new Rule("stop", "stop|delete|keep", "stop, delete or keep"))
            .buildOrThrow();

    private record Rule(@Nullable String defaultValue, String pattern, String description) {}

    public SourceOptions {
        for (String name : values.keySet()) {
            if (!RULES.containsKey(name) && !name.startsWith(CLIENT_PREFIX)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "unrecognized option \"%s\"; expected one of %s, or a client property after \"%s\"",
                        name, RULES.keySet(), CLIENT_PREFIX);
            }
        }
        if (!"debezium".equalsIgnoreCase(values.get("format"))) {
            for (String name : values.keySet()) {
                if (CHECK_NAMES.contains(name) || name.equals("rejected_events") || name.equals("ambiguous_snapshot")) {
                    throw SqlState.INVALID_PARAMETER_VALUE.toException("option %s needs format = 'debezium'", name);
                }
            }
        }
        if ("avro".equalsIgnoreCase(values.get("format"))
                ? !values.containsKey("schema_registry")
                : values.keySet().stream().anyMatch(name -> name.startsWith("schema_registry"))) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "format = 'avro' and the option schema_registry need each other");
        }
        for (var entry : RULES.entrySet()) {
            Rule rule = entry.getValue();
            String value = values.get(entry.getKey());
            if (value == null
                    ? rule.defaultValue() == null
                    : !value.matches((SENSITIVE_NAMES.contains(entry.getKey()) ? "" : "(?i)") + rule.pattern())) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "option %s is %s; expected %s",
                        entry.getKey(),
                        value == null
                                ? "missing"
                                : SENSITIVE_NAMES.contains(entry.getKey()) ? "invalid" : '"' + value + '"',
                        rule.description());
            }
        }
    }

    public String getTopic() {
        return getValue("topic");
    }

    /** A key of a Debezium topic may move between partitions, so one task reads them all. */
    public int getTaskCount() {
        return isDebezium() ? 1 : getConfiguredTaskCount();
    }

    public int getConfiguredTaskCount() {
        return Integer.parseInt(getValue("tasks"));
    }

    public boolean isDebezium() {
        return getValue("format").equalsIgnoreCase("debezium");
    }

    public boolean isAvro() {
        return getValue("format").equalsIgnoreCase("avro");
    }

    public boolean isPaused() {
        return getValue("paused").equalsIgnoreCase("true");
    }

    public boolean ignoresUnknownFields() {
        return getValue("unknown_fields").equalsIgnoreCase("ignore");
    }

    /** Returns whether the source's connector and database are checked. A stored source may lack their addresses. */
    public boolean isChecked() {
        return requestsCheck() && values.containsKey("connector_url") && values.containsKey("database_url");
    }

    public boolean stopsAtRejectedEvents() {
        return isDebezium() && getValue("rejected_events").equalsIgnoreCase("stop");
    }

    public boolean deletesRowsAfterSnapshot() {
        return getValue("ambiguous_snapshot").equalsIgnoreCase("delete");
    }

    public boolean keepsRowsAfterSnapshot() {
        return getValue("ambiguous_snapshot").equalsIgnoreCase("keep");
    }

    /** Returns the value of an option that has no default. */
    public Optional<String> findValue(String name) {
        return Optional.ofNullable(values.get(name));
    }

    /** Throws if the source is to be checked, and lacks an address for that. */
    public void checkAddresses() {
        if (requestsCheck() && !isChecked()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "a Debezium source needs the options connector_url and database_url, to check that its events reproduce the source table; checked = false skips that");
        }
    }

    public boolean startsAtLatest() {
        return getValue("start").equalsIgnoreCase("latest");
    }

    /** Returns the offsets that {@code start} lists, by partition. */
    public Map<Integer, Long> getStartOffsets() {
        Map<Integer, Long> offsets = new HashMap<>();
        Pattern.compile("(\\d+):(\\d+)")
                .matcher(getValue("start"))
                .results()
                .forEach(pair -> offsets.put(Integer.valueOf(pair.group(1)), Long.valueOf(pair.group(2))));
        return offsets;
    }

    String getBrokers() {
        return getValue("brokers");
    }

    /** Throws if {@code options} may have a literal credential, which the catalog and its backups would expose. */
    public static void checkStorable(Map<String, String> options) {
        selectClientProperties(options).forEach(ClientSecrets::checkStorable);
        if (options.getOrDefault("brokers", "").contains("@")) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "option brokers has a user name or a password; expected HOST:PORT pairs");
        }
    }

    static Map<String, String> selectClientProperties(Map<String, String> options) {
        Map<String, String> properties = new HashMap<>();
        options.forEach((name, value) -> {
            if (name.startsWith(CLIENT_PREFIX)) {
                properties.put(name.substring(CLIENT_PREFIX.length()), value);
            }
        });
        return properties;
    }

    @Override
    public String toString() {
        return "topic \"" + getTopic() + "\" at " + getBrokers();
    }

    private boolean requestsCheck() {
        return isDebezium() && getValue("checked").equalsIgnoreCase("true");
    }

    private String getValue(String name) {
        return Objects.requireNonNullElseGet(
                values.get(name),
                () -> requireNonNull(requireNonNull(RULES.get(name)).defaultValue()));
    }
}
