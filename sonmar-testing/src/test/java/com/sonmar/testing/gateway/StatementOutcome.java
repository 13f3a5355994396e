package com.sonmar.testing.gateway;

import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** What a client observes of a statement: its SQLSTATE, row count, or column labels and rows. */
record StatementOutcome(String state, int updateCount, List<String> labels, List<List<String>> rows) {
    static final String SUCCESS = "00000";

    static StatementOutcome run(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (!statement.execute(sql)) {
                return new StatementOutcome(SUCCESS, statement.getUpdateCount(), List.of(), List.of());
            }
            ResultSet result = statement.getResultSet();
            ResultSetMetaData columns = result.getMetaData();
            List<String> labels = new ArrayList<>();
            while (labels.size() < columns.getColumnCount()) {
                labels.add(columns.getColumnLabel(labels.size() + 1));
            }
            return new StatementOutcome(SUCCESS, -1, labels, TestCluster.readRows(result));
        } catch (SQLException e) {
            System.getLogger(StatementOutcome.class.getName())
                    .log(System.Logger.Level.DEBUG, () -> sql + ": " + e.getMessage());
            return new StatementOutcome(e.getSQLState(), -1, List.of(), List.of());
        }
    }

    /** Returns the lines of a resource, each of which is one statement. */
    static List<String> readScript(String resource) throws IOException {
        try (InputStream input = StatementOutcome.class.getResourceAsStream(resource)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
    }
}
