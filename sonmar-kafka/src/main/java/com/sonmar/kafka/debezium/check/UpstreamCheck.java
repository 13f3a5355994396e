package com.sonmar.kafka.debezium.check;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.SourceOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Checks what no event shows: the settings of a source's connector, and the definition of its table in the database. */
public record UpstreamCheck(SourceOptions options, ClientSecrets secrets) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /**
     * @param problems describes the changes that the source needs, or those that its table has missed; null if there are none
     * @param identity null for an unchecked source, or one without a table name
     * @param needsReload false if there are no problems, or if they may be as old as the source and were accepted by release 0.4.0
     */
    record Result(@Nullable String problems, @Nullable TableIdentity identity, boolean needsReload) {
        static final Result EMPTY = new Result(null, null, false);
    }

    public interface ProbeAction {
        void runQueries(SourceKeyProbe probe) throws SQLException;
    }

    /** Throws SQLSTATE 55000 with the changes that the source needs. Returns null for an unchecked source. */
    public @Nullable TableIdentity checkSource(TableDefinition table) {
        Result result = inspectSource(table, null);
        if (result.problems() != null) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", result.problems());
        }
        if (options.isChecked()) {
            runWithProbe(probe -> probe.findAbsentRows(table, List.of()));
        }
        return result.identity();
    }

    /** Throws if the connector or the database does not answer. {@code previous} is the result of the last check, if there was one. */
    Result inspectSource(TableDefinition table, @Nullable TableIdentity previous) {
        if (!options.isChecked()) {
            return Result.EMPTY;
        }
        ConnectorConfig connector = fetchConfig();
        List<String> problems = connector.listProblems();
        String tableName = findTableName(connector).orElse(null);
        List<String> rowChanges = new ArrayList<>();
        TableIdentity identity = null;
        if (tableName == null) {
            problems.add(
                    "set option source_table, because the topic's name does not start with the connector's topic.prefix");
        } else {
            identity = checkTable(connector, tableName, table, previous, problems, rowChanges);
        }
        problems.addAll(rowChanges);
        if (problems.isEmpty()) {
            return new Result(null, identity, false);
        }
        String message = "the events may not reproduce the source table: " + String.join("; ", problems);
        return identity != null && previous != null && previous.predatesCurrentRules() && rowChanges.isEmpty()
                ? new Result(
                        message + "; or set checked = false; reload the table if values were omitted or changed",
                        identity.markProvisional(),
                        false)
                : new Result(message, identity, true);
    }

    /** Returns whether the connector is known to take no blocking snapshots. */
    public boolean excludesBlockingSnapshots() {
        return options.isChecked() && !fetchConfig().acceptsSignals();
    }

    /** Throws SQLSTATE 55000 if the database's user cannot read the keys of the source table. */
    public void runWithProbe(ProbeAction action) {
        ConnectorConfig connector = fetchConfig();
        String tableName = findTableName(connector).orElse("");
        try (Connection connection = openConnection()) {
            action.runQueries(new SourceKeyProbe(connection, connector.getSlotName(), tableName));
        } catch (SQLException e) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.getCode().equals(e.getSQLState())
                    ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "grant SELECT on the primary key of %s to the user of database_url, with no row security: %s",
                            tableName, e.getMessage())
                    : SqlState.SYSTEM_ERROR.toException("cannot read table %s: %s", tableName, e.getMessage());
        }
    }

    private Optional<String> findTableName(ConnectorConfig connector) {
        return options.findValue("source_table").or(() -> connector.findTableName(options.getTopic()));
    }

    /** Throws unless the connector is running. */
    void checkConnectorStatus() {
        ConnectorConfig.checkStatus(options.findValue("connector_url").orElseThrow(), findAuthorization(), TIMEOUT);
    }

    private ConnectorConfig fetchConfig() {
        return ConnectorConfig.fetchConfig(
                options.findValue("connector_url").orElseThrow(), findAuthorization(), TIMEOUT);
    }

    private @Nullable String findAuthorization() {
        return options.findValue("connector_authorization")
                .map(secrets::resolveValue)
                .orElse(null);
    }

    private TableIdentity checkTable(
            ConnectorConfig connector,
            String tableName,
            TableDefinition table,
            @Nullable TableIdentity previous,
            List<String> problems,
            List<String> rowChanges) {
        String url = options.findValue("database_url").orElseThrow();
        try (Connection connection = openConnection()) {
            SourceTableCheck check = new SourceTableCheck(connection, connector, tableName, options.getTopic());
            try {
                problems.addAll(check.listProblems(table));
            } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
                problems.add(
                        "give the connector's lists and routers valid regular expressions, without a config provider");
            }
            TableIdentity identity = check.readIdentity();
            if (previous != null) {
                // Release 0.4.0 stored no column IDs.
                identity = identity.inheritBackfills(
                        previous.columnIdsByNumber().isEmpty() ? previous.addColumnIds(table, false) : previous);
                Optional<String> change = identity.findRowChange(previous, table);
                (change.isPresent()
                                ? change
                                : new PartitionCheck(connection, tableName).findRowChange(previous, identity))
                        .ifPresent(rowChanges::add);
            }
            return identity.addColumnIds(table, options.ignoresUnknownFields());
        } catch (SQLException e) {
            throw SqlState.SYSTEM_ERROR.toException("cannot read the catalog of %s: %s", url, e.getMessage());
        }
    }

    private Connection openConnection() throws SQLException {
        Properties properties = new Properties();
        // Without a password, the driver would send one from the gateway's .pgpass file.
        properties.setProperty(
                "password",
                options.findValue("database_password")
                        .map(secrets::resolveValue)
                        .orElse(""));
        properties.setProperty("loginTimeout", Long.toString(TIMEOUT.toSeconds()));
        properties.setProperty("socketTimeout", Long.toString(TIMEOUT.toSeconds()));
        return DriverManager.getConnection(options.findValue("database_url").orElseThrow(), properties);
    }
}
