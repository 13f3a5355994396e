package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.sonmar.common.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The options of a Kafka source. The constructor rejects invalid ones. */
record SourceOptions(Map<String, String> values) {
    /** The options that ALTER cannot change. */
    static final Set<String> FIXED_NAMES = Set.of("topic", "format", "tasks", "start");

    private static final String CLIENT_PREFIX = "kafka.";
    private static final Map<String, Rule> RULES = ImmutableMap.of(
            "brokers", new Rule(null, ".+", "HOST:PORT pairs"),
            "topic", new Rule(null, "[\\w.-]+", "a topic name"),
            "format", new Rule("json", "json|debezium", "json or debezium"),
            "tasks", new Rule("4", "[1-9]\\d?", "1 to 99"),
            "start",
                    new Rule(
                            "earliest",
                            "earliest|latest|\\d{1,9}:\\d{1,18}(?:, *\\d{1,9}:\\d{1,18})*+",
                            "earliest, latest or PARTITION:OFFSET pairs"),
            "unknown_fields", new Rule("reject", "reject|ignore", "reject or ignore"),
            "paused", new Rule("false", "true|false", "true or false"));

    private record Rule(@Nullable String defaultValue, String pattern, String description) {}

    SourceOptions {
        for (String name : values.keySet()) {
            if (!RULES.containsKey(name) && !name.startsWith(CLIENT_PREFIX)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "unrecognized option \"%s\"; expected one of %s, or a client property after \"%s\"",
                        name, RULES.keySet(), CLIENT_PREFIX);
            }
        }
        for (var entry : RULES.entrySet()) {
            Rule rule = entry.getValue();
            String value = values.get(entry.getKey());
            if (value == null ? rule.defaultValue() == null : !value.matches("(?i)" + rule.pattern())) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "option %s is %s; expected %s",
                        entry.getKey(), value == null ? "missing" : '"' + value + '"', rule.description());
            }
        }
    }

    String getTopic() {
        return getValue("topic");
    }

    /** A key of a Debezium topic may move between partitions, so one task reads them all. */
    int getTaskCount() {
        return isDebezium() ? 1 : getConfiguredTaskCount();
    }

    int getConfiguredTaskCount() {
        return Integer.parseInt(getValue("tasks"));
    }

    boolean isDebezium() {
        return getValue("format").equalsIgnoreCase("debezium");
    }

    boolean isPaused() {
        return getValue("paused").equalsIgnoreCase("true");
    }

    boolean ignoresUnknownFields() {
        return getValue("unknown_fields").equalsIgnoreCase("ignore");
    }

    boolean startsAtLatest() {
        return getValue("start").equalsIgnoreCase("latest");
    }

    /** Returns the offsets that {@code start} lists, by partition. */
    Map<Integer, Long> getStartOffsets() {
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
    static void checkStorable(Map<String, String> options) {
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

    private String getValue(String name) {
        return Objects.requireNonNullElseGet(
                values.get(name),
                () -> requireNonNull(requireNonNull(RULES.get(name)).defaultValue()));
    }
}
