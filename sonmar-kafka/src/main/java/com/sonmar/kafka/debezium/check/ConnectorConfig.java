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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector's settings. They include its credentials, so only the values of the settings that this class names are ever quoted. */
final class ConnectorConfig {
    private static final String REGEX_ROUTER = "org.apache.kafka.connect.transforms.RegexRouter";

    /** These neither change nor drop an event. */
    private static final Set<String> ROUTING_TRANSFORMS =
            Set.of(REGEX_ROUTER, "io.debezium.transforms.partitions.PartitionRouting");

    private final JsonNode settings;

    private ConnectorConfig(JsonNode settings) {
        this.settings = settings;
    }

    /** @param authorization the value of that HTTP header */
    static ConnectorConfig fetchConfig(String connectorUrl, @Nullable String authorization, Duration timeout) {
        return new ConnectorConfig(fetchJson(connectorUrl + "/config", authorization, timeout));
    }

    /** Throws unless the connector and its task are running. */
    static void checkStatus(String connectorUrl, @Nullable String authorization, Duration timeout) {
        JsonNode status = fetchJson(connectorUrl + "/status", authorization, timeout);
        String connectorState = status.at("/connector/state").asText("missing");
        String taskState = status.at("/tasks/0/state").asText("missing");
        if (!connectorState.equals("RUNNING") || !taskState.equals("RUNNING")) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "the connector is %.20s and its task is %.20s; see %s/status",
                    connectorState, taskState, connectorUrl);
        }
    }

    private static JsonNode fetchJson(String url, @Nullable String authorization, Duration timeout) {
        try {
            HttpResponse<byte[]> response = HttpFetcher.fetchResponse(url, authorization, timeout);
            if (response.statusCode() != 200) {
                throw toFetchError(url, "HTTP status " + response.statusCode());
            }
            return new ObjectMapper().readTree(response.body());
        } catch (JsonProcessingException | CharConversionException e) {
            // The parser's errors can quote the response.
            throw toFetchError(url, e.getClass().getSimpleName());
        } catch (IOException e) {
            throw toFetchError(url, String.valueOf(e.getMessage()));
        }
    }

    /** Returns what must change so that the events show every change exactly. */
    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (LosslessSettings.Requirement requirement : LosslessSettings.REQUIREMENTS) {
            String value = getSetting(requirement.name(), requirement.defaultValue());
            if (Stream.of(requirement.allowedValues()).noneMatch(value::equalsIgnoreCase)) {
                problems.add("set the connector's " + requirement.name() + "="
                        + requirement.allowedValues()[0]);
            }
        }
        streamNames()
                .filter(name -> !LosslessSettings.isKnownName(name))
                .forEach(
                        name -> problems.add("remove the connector's " + name + ", which is not known to be lossless"));
        for (String transform : listItems("transforms")) {
            if (!ROUTING_TRANSFORMS.contains(getTransformSetting(transform, "type"))) {
                problems.add("remove the connector's transform \"" + transform + "\", which may change or drop events");
            } else if (isRegexRouter(transform)
                    && !getTransformSetting(transform, "predicate").isEmpty()) {
                problems.add("remove the predicate of the connector's transform \"" + transform
                        + "\", whose regex can select the topics");
            }
        }
        return problems;
    }

    /** Returns what must change so that the connector sends the snapshot and the changes of a table to {@code topic}. */
    List<String> listCaptureProblems(String schema, String tableName, String topic) {
        List<String> problems = new ArrayList<>();
        Stream.of(
                        findFilter("schema", schema),
                        findFilter("table", tableName),
                        findIncludeList("snapshot.include.collection.list", tableName))
                .flatMap(Optional::stream)
                .forEach(name -> problems.add("change the connector's " + name + ", which omits " + tableName));
        String tableTopic = getTopic(schema, tableName.substring(schema.length() + 1));
        if (!tableTopic.equals(topic)) {
            problems.add("let the connector send %s to topic %s instead of %s".formatted(tableName, topic, tableTopic));
        }
        return problems;
    }

    /** Returns whether an {@code interval} arrives as microseconds, which count a month as 30.4375 days. */
    boolean approximatesIntervals() {
        return !getSetting("interval.handling.mode", "numeric").equalsIgnoreCase("string");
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

    /** Returns the setting that omits the column {@code SCHEMA.TABLE.COLUMN} from the events, or changes its values. */
    Optional<String> findLossySetting(String column) {
        return findFilter("column", column)
                .or(() -> streamNames()
                        .map(LosslessSettings.COLUMN_MAPPING::matcher)
                        .filter(name -> name.matches() && matchesItem(name.group(), column))
                        .map(name -> "column." + name.group(1) + ".*")
                        .findFirst());
    }

    /** Returns the include or exclude list of {@code kind} that omits {@code identifier}. */
    private Optional<String> findFilter(String kind, String identifier) {
        return Optional.of(kind + ".exclude.list")
                .filter(name -> matchesItem(name, identifier))
                .or(() -> findIncludeList(kind + ".include.list", identifier));
    }

    private Optional<String> findIncludeList(String name, String identifier) {
        return listItems(name).isEmpty() || matchesItem(name, identifier) ? Optional.empty() : Optional.of(name);
    }

    private String getTopic(String schema, String table) {
        String topic = String.join(getSetting("topic.delimiter", "."), getSetting("topic.prefix", ""), schema, table)
                .replaceAll("[^\\w.-]", "_");
        for (String transform : listItems("transforms")) {
            if (isRegexRouter(transform)) {
                Matcher matcher =
                        Pattern.compile(getTransformSetting(transform, "regex")).matcher(topic);
                topic = matcher.matches() ? matcher.replaceFirst(getTransformSetting(transform, "replacement")) : topic;
            }
        }
        return topic;
    }

    private boolean isRegexRouter(String transform) {
        return getTransformSetting(transform, "type").equals(REGEX_ROUTER);
    }

    private String getTransformSetting(String transform, String name) {
        return getSetting("transforms." + transform + "." + name, "");
    }

    private boolean matchesItem(String name, String text) {
        return listItems(name).stream()
                .anyMatch(item -> Pattern.compile(item.replace("\\,", ","), Pattern.CASE_INSENSITIVE)
                        .matcher(text)
                        .matches());
    }

    /** Returns the names of the settings that have a value. */
    private Stream<String> streamNames() {
        return settings.propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !getSetting(name, "").isEmpty());
    }

    private List<String> listItems(String name) {
        return Splitter.onPattern("(?<!\\\\),").trimResults().omitEmptyStrings().splitToList(getSetting(name, ""));
    }

    private String getSetting(String name, String defaultValue) {
        return settings.path(name).asText(defaultValue).strip();
    }

    private static SonmarException toFetchError(String url, String reason) {
        return SqlState.SYSTEM_ERROR.toException("cannot read the connector at %s: %s", url, reason);
    }
}
