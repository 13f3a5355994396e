package com.sonmar.benchmark.scan;

import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Role;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A JDBC connection to an engine under test.
 *
 * @param processes the processes whose CPU time counts towards its queries
 */
record ScanEngine(Connection connection, List<ProcessHandle> processes) implements AutoCloseable {
    /** The kernel counts CPU time in ticks of 10 ms, so a query is repeated for this long. */
    private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(400).toNanos();

    /** The mean times of one execution. */
    record Timing(double wallSeconds, double cpuSeconds) {}

    /** Connects with the cache of results and partial aggregates off. */
    static ScanEngine connectToCluster(TemporaryCluster cluster) {
        ScanEngine engine = connect(
                cluster.getNodes(Role.GATEWAY).getFirst().getJdbcUrl(),
                Stream.of(Role.GATEWAY, Role.WORKER, Role.OBJECT_STORE)
                        .flatMap(role -> cluster.getNodes(role).stream())
                        .flatMap(node -> Stream.ofNullable(node.pid()))
                        .map(pid -> ProcessHandle.of(pid).orElseThrow())
                        .toList());
        engine.runStatement("SET sonmar.cache = off");
        return engine;
    }

    static ScanEngine connectToDuckDb() {
        ScanEngine engine = connect("jdbc:duckdb:", List.of(ProcessHandle.current()));
        engine.runStatement("SET threads = " + Runtime.getRuntime().availableProcessors());
        engine.runStatement("SET parquet_metadata_cache = true");
        engine.runStatement("SET autoinstall_known_extensions = false");
        return engine;
    }

    /** Returns, through DuckDB, the local paths of the archive's data files that name no shard. */
    List<String> listAppendOnlyFiles(TemporaryCluster cluster) {
        return cluster.getNodes(Role.OBJECT_STORE).stream()
                .map(node -> "SELECT file FROM glob('%s/**/*.parquet') WHERE file NOT SIMILAR TO '.*-shard\\d+.parquet'"
                        .formatted(node.dataDirectory()))
                .flatMap(sql -> runStatement(sql).stream())
                .map(List::getFirst)
                .toList();
    }

    void createParquetView(String name, List<String> files) {
        runStatement(
                "CREATE VIEW %s AS SELECT * FROM read_parquet(['%s'])".formatted(name, String.join("', '", files)));
    }

    private static ScanEngine connect(String jdbcUrl, List<ProcessHandle> processes) {
        try {
            ScanEngine engine = new ScanEngine(DriverManager.getConnection(jdbcUrl), processes);
            engine.runStatement("SET TIME ZONE 'UTC'");
            return engine;
        } catch (SQLException e) {
            throw new SonmarException(SqlState.CONNECTION_FAILURE, "cannot connect to " + jdbcUrl + ": " + e, e);
        }
    }

    /** Returns the statement's rows as text, with numbers in a form that does not depend on their type. */
    List<List<String>> runStatement(String sql) {
        List<List<String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                ResultSet result = statement.getResultSet();
                while (result.next()) {
                    rows.add(readRow(result));
                }
            }
        } catch (SQLException e) {
            throw new SonmarException(SqlState.SYSTEM_ERROR, sql + " failed: " + e.getMessage(), e);
        }
        return rows;
    }

    Timing timeQuery(String sql) {
        long startCpuNanos = readCpuNanos();
        long startNanos = System.nanoTime();
        int runCount = 0;
        for (; System.nanoTime() - startNanos < MIN_SAMPLE_NANOS; runCount++) {
            runStatement(sql);
        }
        return new Timing(
                (System.nanoTime() - startNanos) / 1e9 / runCount, (readCpuNanos() - startCpuNanos) / 1e9 / runCount);
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new SonmarException(SqlState.CONNECTION_FAILURE, "cannot close a connection: " + e, e);
        }
    }

    private long readCpuNanos() {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static List<String> readRow(ResultSet result) throws SQLException {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            Object value = result.getObject(column);
            row.add(
                    value instanceof Number
                            ? new BigDecimal(value.toString())
                                    .stripTrailingZeros()
                                    .toPlainString()
                            : String.valueOf(value));
        }
        return row;
    }
}
