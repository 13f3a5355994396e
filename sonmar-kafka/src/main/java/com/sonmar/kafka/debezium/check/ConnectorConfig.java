package com.sonmar.kafka.debezium.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.kafka.client.HttpFetcher;
import java.io.CharConversionException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector's settings. They include its credentials, so only the values of the settings that this class names are ever quoted. */
final class ConnectorConfig {
    private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

    /** The REST API does not show a worker's defaults, so the connector must set its own converters. */
    private static final List<Requirement> REQUIREMENTS = List.of(
            new Requirement("connector.class", "", "io.debezium.connector.postgresql.PostgresConnector"),
            new Requirement("plugin.name", "decoderbufs", "pgoutput"),
            new Requirement("key.converter", "", JSON_CONVERTER),
            new Requirement("key.converter.schemas.enable", "true", "true"),
            new Requirement("value.converter", "", JSON_CONVERTER),
            new Requirement("value.converter.schemas.enable", "true", "true"),
            new Requirement("value.converter.replace.null.with.default", "true", "false"),
            new Requirement("decimal.handling.mode", "precise", "string"),
            new Requirement("include.unknown.datatypes", "false", "true"),
            new Requirement("skipped.operations", "t", "none"),
            new Requirement("snapshot.mode", "initial", "initial", "no_data"),
            new Requirement("snapshot.select.statement.overrides", "", ""),
            new Requirement("message.key.columns", "", ""),
            new Requirement("extended.headers.enabled", "true", "true"),
            new Requirement("errors.tolerance", "none", "none"),
            new Requirement("event.processing.failure.handling.mode", "fail", "fail"),
            new Requirement("event.converting.failure.handling.mode", "warn", "fail"));

    /** These neither change nor drop an event. */
    private static final Set<String> ROUTING_TRANSFORMS = Set.of(
            "org.apache.kafka.connect.transforms.RegexRouter", "io.debezium.transforms.partitions.PartitionRouting");

    private final JsonNode settings;

    @SuppressWarnings("ArrayRecordComponent")
    private record Requirement(String name, String defaultValue, String... allowedValues) {}

    private ConnectorConfig(JsonNode settings) {
        this.settings = settings;
    }

    /** @param authorization the value of that HTTP header */
    static ConnectorConfig fetchConfig(String connectorUrl, @Nullable String authorization, Duration timeout) {
        try {
            HttpResponse<byte[]> response = HttpFetcher.fetchResponse(connectorUrl + "/config", authorization, timeout);
            if (response.statusCode() != 200) {
                throw toFetchError(connectorUrl, "HTTP status " + response.statusCode());
            }
            return new ConnectorConfig(new ObjectMapper().readTree(response.body()));
        } catch (JsonProcessingException | CharConversionException e) {
            // The parser's errors can quote the response.
            throw toFetchError(connectorUrl, e.getClass().getSimpleName());
        } catch (IOException e) {
            throw toFetchError(connectorUrl, String.valueOf(e.getMessage()));
        }
    }

    /** Returns what must change so that the events show every change exactly. */
    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (Requirement requirement : REQUIREMENTS) {
            String value = getSetting(requirement.name(), requirement.defaultValue());
            if (Stream.of(requirement.allowedValues()).noneMatch(value::equalsIgnoreCase)) {
                String expected = requirement.allowedValues()[0];
                problems.add(
                        expected.isEmpty()
                                ? "remove the connector's " + requirement.name()
                                : "set the connector's " + requirement.name() + "=" + expected);
            }
        }
        for (String transform : listItems("transforms")) {
            if (!ROUTING_TRANSFORMS.contains(getSetting("transforms." + transform + ".type", ""))) {
                problems.add("remove the connector's transform \"" + transform + "\", which may change or drop events");
            }
        }
        return problems;
    }

    /** Returns whether a signal can request a blocking snapshot. */
    boolean acceptsSignals() {
        return !getSetting("signal.data.collection", "").isEmpty()
                || !listItems("signal.enabled.channels").stream().allMatch("source"::equalsIgnoreCase);
    }

    /** Returns {@code SCHEMA.TABLE} if {@code topic} has Debezium's default name. */
    Optional<String> findTableName(String topic) {
        String prefix = getSetting("topic.prefix", "") + ".";
        return topic.startsWith(prefix) ? Optional.of(topic.substring(prefix.length())) : Optional.empty();
    }

    /** Returns nothing if a config provider supplies the name. */
    Optional<String> findDatabaseName() {
        return Optional.of(getSetting("database.dbname", "")).filter(name -> !name.contains("${"));
    }

    String getSlotName() {
        return getSetting("slot.name", "debezium");
    }

    String getPublicationName() {
        return getSetting("publication.name", "dbz_publication");
    }

    /** Returns the setting that omits the column {@code SCHEMA.TABLE.COLUMN} from the events. */
    Optional<String> findOmittingSetting(String column) {
        if (matchesItem("column.exclude.list", column)) {
            return Optional.of("column.exclude.list");
        }
        return Optional.of("column.include.list")
                .filter(name -> !listItems(name).isEmpty() && !matchesItem(name, column));
    }

    private boolean matchesItem(String name, String text) {
        return listItems(name).stream()
                .anyMatch(item -> Pattern.compile(item, Pattern.CASE_INSENSITIVE)
                        .matcher(text)
                        .matches());
    }

    private List<String> listItems(String name) {
        return Splitter.onPattern("(?<!\\\\),").trimResults().omitEmptyStrings().splitToList(getSetting(name, ""));
    }

    private String getSetting(String name, String defaultValue) {
        return settings.path(name).asText(defaultValue).strip();
    }

    private static SonmarException toFetchError(String connectorUrl, String reason) {
        return SqlState.SYSTEM_ERROR.toException(
                "cannot read the connector's settings at %s/config: %s", connectorUrl, reason);
    }
}
