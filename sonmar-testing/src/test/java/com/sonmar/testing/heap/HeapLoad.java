package com.sonmar.testing.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.postgresql.PGConnection;

/** One kind of statement, panel or background job, which checks its own answers. No load changes another's answers. */
record HeapLoad(String name, Action action) {
    /** A panel becomes a view at its second execution, and is mirrored later. */
    private static final int PANEL_EXECUTION_COUNT = 4;

    private static final ToLongFunction<HeapTable> ROW_COUNT = HeapTable::getRowCount;
    private static final ToLongFunction<HeapTable> PAYLOAD_BYTES =
            table -> table.getRowCount() * table.getPayloadLength();
    private static final ToLongFunction<HeapTable> MAX_MEASURE = table -> table.getRowCount() + table.getMeasureCount();

    static final List<HeapLoad> ALL = List.of(
            createQuery(
                    "aggregation",
                    "SELECT max({greatest})::bigint FROM (SELECT payload, {sums} FROM {table} GROUP BY 1) q",
                    MAX_MEASURE),
            createQuery(
                    "distinct rows",
                    "SELECT count(*) FROM (SELECT DISTINCT payload, {measures} FROM {table}) q",
                    ROW_COUNT),
            createQuery(
                    "sort",
                    "SELECT sum(length(payload)) FROM (SELECT * FROM {table} ORDER BY payload OFFSET 1) q",
                    table -> PAYLOAD_BYTES.applyAsLong(table) - table.getPayloadLength()),
            createQuery(
                    "window",
                    "SELECT sum(length(p)) FROM (SELECT lag(payload, 1, payload) OVER (PARTITION BY store ORDER BY id) p FROM {table}) q",
                    PAYLOAD_BYTES),
            createQuery(
                    "join",
                    "SELECT count(*) FROM {table} a JOIN {table} b ON a.payload = b.payload AND a.m1 = b.m1",
                    ROW_COUNT),
            createQuery(
                    "NOT IN",
                    "SELECT count(*) FROM {table} WHERE payload NOT IN (SELECT payload FROM {table} WHERE id > 1)",
                    _ -> 1),
            createQuery(
                    "EXCEPT",
                    "SELECT count(*) FROM (SELECT payload FROM {table} EXCEPT SELECT payload FROM {table} WHERE id > 2) q",
                    _ -> 2),
            createQuery(
                    "string_agg",
                    "SELECT sum(length(s)) FROM (SELECT string_agg(payload, '') s FROM {table} GROUP BY store) q",
                    PAYLOAD_BYTES),
            createQuery("array_agg", "SELECT cardinality(array_agg(payload)) FROM {table}", ROW_COUNT),
            createQuery("jsonb_agg", "SELECT jsonb_array_length(jsonb_agg(payload)) FROM {table}", ROW_COUNT),
            createQuery(
                    "recursion",
                    "WITH RECURSIVE r AS (SELECT payload, 1 depth FROM {table} UNION ALL SELECT payload, depth + 1 FROM r WHERE depth < 2) SELECT sum(length(payload)) / 2 FROM r",
                    PAYLOAD_BYTES),
            createQuery(
                    "long decimals",
                    "SELECT max(length(array_to_string(a, ''))) / 16385 FROM (SELECT array_agg(1e-16383 + 0 * id) a FROM {table} WHERE id <= 20000) q",
                    table -> Math.min(20_000, table.getRowCount())),
            new HeapLoad("COPY TO", HeapLoad::copyRows),
            createPanel(
                    "top keys",
                    "SELECT id, {sums} FROM {table} WHERE t > now() - interval '2 days' GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
                    ROW_COUNT),
            createPanel(
                    "top payloads",
                    "SELECT max(id), payload FROM {table} WHERE t > now() - interval '2 days' GROUP BY 2 ORDER BY 1 DESC LIMIT 3",
                    ROW_COUNT),
            createPanel(
                    "distinct values",
                    "SELECT count(DISTINCT payload) FROM {table} WHERE t > now() - interval '2 days'",
                    ROW_COUNT),
            createPanel(
                    "percentile",
                    "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY id) FROM {table} WHERE t > now() - interval '2 days'",
                    ROW_COUNT),
            createPanel(
                    "time series",
                    "SELECT sum(count(*)) OVER (), date_trunc('second', t), store, max(payload), {sums} FROM {table} WHERE t > now() - interval '2 days' GROUP BY 2, 3 LIMIT 1",
                    ROW_COUNT),
            createPanel(
                    "latest rows",
                    "SELECT count(*), max(payload) FROM (SELECT * FROM {table} ORDER BY t DESC LIMIT 100) q",
                    _ -> 100),
            createWrite("UPDATE", "UPDATE {table} SET revision = revision + 1"),
            createWrite(
                    "MERGE",
                    "MERGE INTO {table} a USING (SELECT id FROM {table}) b ON a.id = b.id WHEN MATCHED THEN UPDATE SET revision = a.revision + 1"),
            new HeapLoad("copy and DELETE", HeapLoad::deleteFromCopy),
            new HeapLoad("materialized view", HeapLoad::backfillView),
            new HeapLoad("tiering and compaction", HeapLoad::archiveRows),
            new HeapLoad("backup", (client, _) -> client.execute("CALL sonmar.backup()")));

    interface Action {
        void runOn(SqlClient client, HeapTable table) throws SQLException;
    }

    @Override
    public String toString() {
        return name;
    }

    /** Background work must succeed, so a failure is no {@link SQLException}. */
    static void archiveRows(SqlClient client, HeapTable table) {
        try {
            client.execute(table.formatSql("CALL sonmar.tier('{table}')"));
            client.execute(table.formatSql("CALL sonmar.compact('{table}')"));
        } catch (SQLException e) {
            throw new AssertionError("the rows of %s were not archived".formatted(table), e);
        }
    }

    private static HeapLoad createQuery(String name, String sql, ToLongFunction<HeapTable> expectedValue) {
        return new HeapLoad(name, (client, table) -> checkValue(client, table, sql, expectedValue.applyAsLong(table)));
    }

    private static HeapLoad createPanel(String name, String sql, ToLongFunction<HeapTable> expectedValue) {
        return new HeapLoad("panel of " + name, (client, table) -> {
            for (int execution = 0; execution < PANEL_EXECUTION_COUNT; execution++) {
                checkValue(client, table, sql, expectedValue.applyAsLong(table));
            }
        });
    }

    /** Only a keyed table's rows can be updated. */
    private static HeapLoad createWrite(String name, String sql) {
        return new HeapLoad(name, (client, table) -> {
            if (table.isKeyed()) {
                assertThat(client.execute(table.formatSql(sql))).isEqualTo(table.getRowCount());
                checkValue(client, table, "SELECT count(DISTINCT revision) FROM {table}", 1);
            }
        });
    }

    private static void copyRows(SqlClient client, HeapTable table) throws SQLException {
        try {
            assertThat(client.connection()
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyOut(table.formatSql("COPY {table} TO STDOUT"), OutputStream.nullOutputStream()))
                    .isEqualTo(table.getRowCount());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** On an append-only table, the DELETE is an erasure. */
    private static void deleteFromCopy(SqlClient client, HeapTable table) throws SQLException {
        HeapTable copy = table.withName(table.name() + "_copy");
        copy.createTable(client);
        try {
            client.execute(table.formatSql("INSERT INTO {table}_copy SELECT * FROM {table}"));
            archiveRows(client, copy);
            assertThat(client.execute(copy.formatSql("DELETE FROM {table} WHERE id % 2 = 0")))
                    .isEqualTo(table.getRowCount() / 2);
            archiveRows(client, copy);
            checkValue(client, copy, "SELECT sum(length(payload)) FROM {table}", PAYLOAD_BYTES.applyAsLong(table) / 2);
        } finally {
            client.execute(copy.formatSql("DROP TABLE {table}"));
        }
    }

    static void backfillView(SqlClient client, HeapTable table) throws SQLException {
        archiveRows(client, table);
        client.execute(
                table.formatSql(
                        "CREATE MATERIALIZED VIEW {table}_totals AS SELECT id, payload, count(*), {sums} FROM {table} GROUP BY 1, 2"));
        try {
            while (!client.queryValue(
                            table.formatSql(
                                    "SELECT count(*) FROM sonmar.summaries WHERE '{table}_totals' = ANY (view_names) AND NOT backfilling"))
                    .equals("1")) {
                Futures.sleep(Duration.ofMillis(200));
            }
            checkValue(
                    client,
                    table,
                    "SELECT max({greatest})::bigint FROM {table}_totals",
                    MAX_MEASURE.applyAsLong(table));
        } finally {
            client.execute(table.formatSql("DROP MATERIALIZED VIEW {table}_totals"));
        }
    }

    private static void checkValue(SqlClient client, HeapTable table, String sql, long expectedValue)
            throws SQLException {
        assertThat(client.queryRows(table.formatSql(sql)).getFirst().getFirst())
                .as("%s on %s", sql, table)
                .isEqualTo(Long.toString(expectedValue));
    }
}
