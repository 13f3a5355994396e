package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** One JDBC connection with one-line statements. */
public record SqlClient(Connection connection) implements AutoCloseable {
    /** Runs a text and returns the row count of its first statement. */
    public int execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getUpdateCount();
        }
    }

    public List<List<String>> queryRows(String sql) throws SQLException {
        return TestCluster.queryRows(connection, sql);
    }

    public String queryValue(String sql) throws SQLException {
        List<List<String>> rows = queryRows(sql);
        assertThat(rows).as(sql).hasSize(1);
        return rows.getFirst().getFirst();
    }

    public void assertFails(String expectedState, String sql) {
        SQLException error = catchThrowableOfType(SQLException.class, () -> execute(sql));
        assertThat((Throwable) error).as("the error of %s", sql).isNotNull();
        assertThat(error.getSQLState()).as("%s: %s", sql, error.getMessage()).isEqualTo(expectedState);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
