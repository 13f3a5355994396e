package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/** A cluster that tiers only on request, and a PostgreSQL server with the same tables. */
final class DatabasePair implements AutoCloseable {
    private final PostgresOracle oracle = PostgresOracle.start();
    private final TestCluster cluster = TestCluster.start(options -> options.putSetting("tiering.interval", "24h")
            .setNodeCount(Role.METADATA, 1)
            .setHeapBytes(Long.getLong("cluster.heap-gib", 4) << 30));

    /** One session of each system. */
    record Sessions(Connection sonmar, Connection postgres) implements AutoCloseable {
        /** Runs a statement that must succeed with the same result in both systems. */
        QueryResult execute(String sql) {
            QueryResult expected = QueryResult.run(postgres, sql);
            assertThat(expected.isSuccess())
                    .as("%s: %s", sql, expected.message())
                    .isTrue();
            assertThat(QueryResult.run(sonmar, sql).findDifference(expected))
                    .as(sql)
                    .isEmpty();
            return expected;
        }

        void executeOnSonmar(String sql) throws SQLException {
            new SqlClient(sonmar).execute(sql);
        }

        void executeOnPostgres(String sql) throws SQLException {
            new SqlClient(postgres).execute(sql);
        }

        /** Loads lines of values that are separated by a vertical bar. An empty value is NULL. */
        void copyRows(String table, List<String> lines) throws SQLException, IOException {
            String text = String.join("\n", lines);
            for (Connection connection : List.of(sonmar, postgres)) {
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + table + " FROM STDIN (DELIMITER '|', NULL '')", new StringReader(text));
            }
        }

        @Override
        public void close() throws SQLException {
            try (postgres) {
                sonmar.close();
            }
        }
    }

    Sessions openSessions() throws SQLException {
        return new Sessions(cluster.openConnection(), oracle.connect());
    }

    @Override
    public void close() {
        try (oracle) {
            cluster.close();
        }
    }
}
