package com.sonmar.kafka.debezium.check;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.SourceOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** Checks what no event shows: the settings of a source's connector, and the definition of its table in the database. */
public record UpstreamCheck(SourceOptions options, ClientSecrets secrets) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Throws SQLSTATE 55000 with the changes that the source needs. It does nothing for an unchecked source. */
    public void checkSource(TableDefinition table) {
        findProblems(table).ifPresent(problems -> {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", problems);
        });
    }

    /** Describes the changes that the source needs. Throws if the connector or the database does not answer. */
    public Optional<String> findProblems(TableDefinition table) {
        if (!options.isChecked()) {
            return Optional.empty();
        }
        ConnectorConfig connector = fetchConfig();
        List<String> problems = connector.listProblems();
        options.findValue("source_table")
                .or(() -> connector.findTableName(options.getTopic()))
                .ifPresentOrElse(
                        name -> problems.addAll(checkTable(connector, name, table)),
                        () -> problems.add(
                                "set option source_table, because the topic's name does not start with the connector's topic.prefix"));
        return problems.isEmpty()
                ? Optional.empty()
                : Optional.of("the events may not reproduce the source table: " + String.join("; ", problems));
    }

    /** Returns whether the connector is known to take no blocking snapshots. */
    public boolean excludesBlockingSnapshots() {
        return options.isChecked() && !fetchConfig().acceptsSignals();
    }

    private ConnectorConfig fetchConfig() {
        return ConnectorConfig.fetchConfig(
                options.findValue("connector_url").orElseThrow(),
                options.findValue("connector_authorization")
                        .map(secrets::resolveValue)
                        .orElse(null),
                TIMEOUT);
    }

    private List<String> checkTable(ConnectorConfig connector, String tableName, TableDefinition table) {
        String url = options.findValue("database_url").orElseThrow();
        Properties properties = new Properties();
        // Without a password, the driver would send one from the gateway's .pgpass file.
        properties.setProperty(
                "password",
                options.findValue("database_password")
                        .map(secrets::resolveValue)
                        .orElse(""));
        properties.setProperty("loginTimeout", Long.toString(TIMEOUT.toSeconds()));
        properties.setProperty("socketTimeout", Long.toString(TIMEOUT.toSeconds()));
        try (Connection connection = DriverManager.getConnection(url, properties)) {
            return new SourceTableCheck(connection, connector, tableName).listProblems(table);
        } catch (SQLException e) {
            throw SqlState.SYSTEM_ERROR.toException("cannot read the catalog of %s: %s", url, e.getMessage());
        }
    }
}
