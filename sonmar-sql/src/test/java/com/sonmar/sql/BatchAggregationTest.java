package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.StoredColumn;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.InMemoryFragmentRunner;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The loops for large batches give the results of those for single rows and of PostgreSQL, in scans and in views. */
class BatchAggregationTest {
    private static final int LARGE_BATCH_ROW_COUNT = 4099;
    private static final int SMALL_BATCH_ROW_COUNT = 7;
    private static final TestDatabase DATABASE = new TestDatabase(new Planner());
    private static final List<String> SETUP = List.of("""
        CREATE TABLE facts (at timestamptz, kind text, coupon text, zone text, amount numeric(12,2), discount numeric(12,2),
            quantity integer, serial bigint, ratio float8, extreme float8)""", """
        INSERT INTO facts SELECT
            CASE WHEN i % 1999 > 0 THEN timestamptz '2024-11-03 05:58:30+00' + (i / 2 * 50000 - i % 2) * interval '1 microsecond' END,
            'k' || i * i % 7, 'c' || nullif(i % 11 % 4, 0), CASE WHEN i % 3 = 0 THEN 'Asia/Kathmandu' ELSE 'America/New_York' END,
            (i * i % 50021 - 9000) * 0.01, CASE WHEN i % 13 > 2 THEN i * 7 % 997 * 0.25 END, nullif(i * 5 % 17 % 9, 7) - 2,
            (i * i % 1000003 - 400000) << (i / 1000 * 8)::integer, nullif(i * 31 % 1009, 5) / 7::float8 - 20,
            CASE WHEN i = 5000 THEN 'Infinity' ELSE ((i % 19 - 9) || 'e' || (i * i % 7 * 80 - 320 + i % 90))::float8 END
        FROM generate_series(1::bigint, 5999) i""");

    private static PostgresOracle oracle;
    private static Connection connection;

    @BeforeAll
    static void createRows() throws SQLException {
        oracle = PostgresOracle.start();
        connection = oracle.connect();
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC'");
            for (String sql : SETUP) {
                statement.execute(sql);
                DATABASE.execute(sql);
            }
        }
    }

    @AfterAll
    static void stopOracle() throws Exception {
        connection.close();
        oracle.close();
    }

    static List<String> readQueries() {
        return TestDatabase.readStatements("batch-aggregation.sql");
    }

    @ParameterizedTest
    @MethodSource("readQueries")
    void matchesPostgres(String sql) {
        QueryResult expected = QueryResult.run(connection, sql);
        assertThat(expected.isSuccess()).as("%s: %s", sql, expected.state()).isEqualTo(!sql.endsWith("-- fails"));
        checkLargeBatches(sql, expected);
    }

    /** PostgreSQL lacks the sketches, and rounds a floating-point sum after each row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(ratio), avg(amount::float8), stddev(ratio), sum(extreme), var_pop(serial::float8) FROM facts",
                "SELECT kind, sum(extreme), stddev(extreme), var_samp(ratio * quantity), sum(ratio::real) FROM facts GROUP BY 1",
                "SELECT approx_count_distinct(amount), approx_count_distinct(coupon), approx_percentile(ratio, 0.3) FROM facts",
                "SELECT zone, approx_count_distinct(serial), approx_percentile(amount, 0.9), approx_percentile(extreme, 1) FROM facts GROUP BY 1"
            })
    void matchesSmallBatches(String sql) {
        QueryResult expected = runQuery(sql, SMALL_BATCH_ROW_COUNT, false);
        assertThat(expected.rows()).isNotEmpty();
        checkLargeBatches(sql, expected);
    }

    private static void checkLargeBatches(String sql, QueryResult expected) {
        for (boolean isRetractable : List.of(false, true)) {
            QueryResult actual = runQuery(sql, LARGE_BATCH_ROW_COUNT, isRetractable);
            assertThat(actual.state()).as(sql).isEqualTo(expected.state());
            assertThat(actual.sortRows().rows())
                    .as(sql)
                    .isEqualTo(expected.sortRows().rows());
        }
    }

    private static QueryResult runQuery(String sql, int batchRowCount, boolean isRetractable) {
        DATABASE.setRunnerFactory(batches -> new InMemoryFragmentRunner(batches) {
            @Override
            public BatchStream run(Fragment fragment) {
                Batch rows = batches.get(fragment.table().id()).getFirst().selectColumns(fragment.columns());
                if (!isRetractable) {
                    return BatchStream.of(scanRows(fragment, fragment.output(), rows, batchRowCount));
                }
                RetractableAggregation aggregation =
                        new RetractableAggregation((FragmentOutput.PartialAggregate) fragment.output());
                RetractableTable table = aggregation.createTable();
                List<Batch> removed =
                        scanRows(fragment, aggregation.getOutput(), rows.slice(1000, 3000), batchRowCount);
                table.applyDelta(removed, List.of());
                table.applyDelta(scanRows(fragment, aggregation.getOutput(), rows, batchRowCount), removed);
                return BatchStream.of(List.of(table.computeOriginalStates(null).orElseThrow()));
            }
        });
        return DATABASE.runStatement(sql);
    }

    private static List<Batch> scanRows(Fragment fragment, FragmentOutput output, Batch rows, int batchRowCount) {
        FragmentExecutor executor =
                new FragmentExecutor(fragment.stages(), output, fragment.context(), new MemoryBudget(256L << 20));
        for (int start = 0; start < rows.rowCount(); start += batchRowCount) {
            Batch batch = rows.slice(start, Math.min(rows.rowCount(), start + batchRowCount));
            executor.borrowSink(sink -> sink.accept(new EncodedBatch(
                    Transforms.mapList(batch.columns(), BatchAggregationTest::storeColumn), null, batch.rowCount())));
        }
        return executor.finish();
    }

    private static EncodedColumn storeColumn(Vector column) {
        ByteSink sink = new ByteSink(64);
        VectorCodec.write(column, VectorCodec.Layout.TRANSIENT, sink);
        return new StoredColumn(ByteBuffer.wrap(sink.toBytes()), 0, column.size(), LongSummary.of(column));
    }
}
