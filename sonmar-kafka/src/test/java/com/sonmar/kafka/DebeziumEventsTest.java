package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.testsupport.PostgresOracle;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.StringReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decodes what Debezium itself emits for changes in a real PostgreSQL. */
class DebeziumEventsTest {
    private static final TableDefinition TABLE = defineTable(ImmutableMap.<String, DataType>builder()
            .put("id", DataType.BIGINT)
            .put("total", DataType.ofNumeric(12, 2))
            .put("ratio", DataType.ofNumeric(38, 20))
            .put("day", DataType.DATE)
            .put("local_ms", DataType.TIMESTAMP)
            .put("local_us", DataType.TIMESTAMP)
            .put("zoned", DataType.TIMESTAMPTZ)
            .put("token", DataType.UUID)
            .put("data", DataType.BYTEA)
            .put("details", DataType.JSONB)
            .put("paid", DataType.BOOLEAN)
            .put("weight", DataType.DOUBLE)
            .put("note", DataType.TEXT)
            .build());

    private static PostgresOracle postgres;

    @BeforeAll
    static void startPostgres() {
        postgres = PostgresOracle.start();
    }

    @AfterAll
    static void stopPostgres() {
        postgres.close();
    }

    @Test
    void eventsWithSchemasReproduceTheSourceTable() throws Exception {
        DecodedBatch batch = captureChanges(
                "typed",
                true,
                9,
                """
   INSERT INTO typed VALUES
   (2, -1234.56, 0.12345678901234567891, '1969-07-20', '2024-02-29 10:00:00.123', '1960-01-01 00:00:00.000001',
    '2024-06-01 12:00:00.5+02', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\\x00ff', '{"a": [1.10, "é"]}', true, 0.1, 'ü'),
   (3, 0, 1e-20, '2024-01-01', '2024-01-01', '2024-01-01', '2024-01-01', NULL, '', 'null', false, 'NaN', '')""",
                "UPDATE typed SET note = 'changed' WHERE id = 2",
                "UPDATE typed SET id = 4 WHERE id = 3",
                "DELETE FROM typed WHERE id = 1");
        assertThat(getReasons(batch)).isEmpty();
        List<List<Object>> expectedRows = new ArrayList<>();
        try (Connection connection = postgres.connect();
                ResultSet result = connection.createStatement().executeQuery("SELECT * FROM typed ORDER BY id")) {
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (Column column : TABLE.columns()) {
                    row.add(parseValue(column.type(), result.getString(column.name())));
                }
                expectedRows.add(row);
            }
        }
        assertThat(applyChanges(batch)).hasSize(2).isEqualTo(expectedRows);
    }

    @Test
    void eventsThatCannotBeAppliedExactlyAreRejected() throws Exception {
        DecodedBatch batch = captureChanges(
                "bare",
                false,
                8,
                "INSERT INTO bare (id, day, zoned) VALUES (2, '2024-01-01', '2024-01-01')",
                "INSERT INTO bare (id, total) VALUES (3, 1)",
                "INSERT INTO bare (id, local_us) VALUES (4, '2024-01-01')",
                "INSERT INTO bare (id, data) VALUES (5, 'x')",
                "INSERT INTO bare (id, note) SELECT 6, string_agg(md5(n::text), '') FROM generate_series(1, 1000) n",
                "UPDATE bare SET paid = true WHERE id = 6",
                "TRUNCATE bare");
        assertThat(applyChanges(batch)).extracting(List::getFirst).containsExactly(1L, 2L, 6L);
        assertThat(String.join("\n", getReasons(batch)))
                .hasLineCount(5)
                .containsSubsequence(
                        "\"total\"",
                        "schemas.enable",
                        "\"local_us\"",
                        "\"data\"",
                        "\"note\"",
                        "REPLICA IDENTITY FULL",
                        "truncated");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
  {"code": 1} | {"op": "d", "before": {"code": 1, "id": 0}}           | not the primary key
              | {"op": "u", "before": {"id": 1}, "after": {"id": 2}} | changes the primary key
              | {"op": "c", "after": {"id": 1, "extra": 2}}          | "extra" does not exist
              | {"op": "d", "before": null}                          | no "before"
              | {"op": "c", "after": {"note": "x"}}                  | not-null
              | {"id": 1}                                            | expected c, r, u or d
              | {"op": "c"                                           | invalid JSON
  """)
    void malformedEventsAreRejected(String key, String value, String expectedReason) {
        DecodedBatch batch = decodeRecords(List.of(createRecord(key, value)));
        assertThat(batch.rows()).isEmpty();
        assertThat(getReasons(batch)).singleElement().asString().contains(expectedReason);
    }

    /** Returns the snapshot of a table with the one row 1, followed by the changes of {@code statements}. */
    private static DecodedBatch captureChanges(String table, boolean hasSchemas, int recordCount, String... statements)
            throws Exception {
        Properties properties = new Properties();
        properties.load(new StringReader("""
   name=%1$s
   connector.class=io.debezium.connector.postgresql.PostgresConnector
   offset.storage=org.apache.kafka.connect.storage.MemoryOffsetBackingStore
   database.hostname=localhost
   database.port=%2$d
   database.user=postgres
   database.dbname=postgres
   topic.prefix=%1$s
   slot.name=%1$s
   plugin.name=pgoutput
   table.include.list=public.%1$s
   skipped.operations=none
   converter.schemas.enable=%3$b
   """.formatted(
                table,
                URI.create(postgres.getJdbcUrl().substring("jdbc:".length())).getPort(),
                hasSchemas)));
        List<ConsumerRecord<byte[], byte[]>> records = new CopyOnWriteArrayList<>();
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement();
                DebeziumEngine<ChangeEvent<String, String>> engine = DebeziumEngine.create(Json.class)
                        .using(properties)
                        .notifying(event -> records.add(createRecord(event.key(), event.value())))
                        .build()) {
            statement.execute("CREATE TABLE " + table
                    + " (id bigint PRIMARY KEY, total numeric(12,2), ratio numeric, day date, local_ms timestamp(3),"
                    + " local_us timestamp, zoned timestamptz, token uuid, data bytea, details jsonb, paid boolean,"
                    + " weight float8, note text); INSERT INTO " + table + " VALUES (1)");
            Thread.ofPlatform().daemon().start(engine);
            await().atMost(Duration.ofMinutes(1)).until(() -> records.size() == 1);
            for (String sql : statements) {
                statement.execute(sql);
            }
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(records).hasSize(recordCount));
        }
        return decodeRecords(records);
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(String key, String value) {
        return new ConsumerRecord<>(
                "changes",
                0,
                0,
                key == null ? null : key.getBytes(StandardCharsets.UTF_8),
                value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }

    private static DecodedBatch decodeRecords(List<ConsumerRecord<byte[], byte[]>> records) {
        return DecodedBatch.decodeRecords(
                records,
                new TaskProgress.PendingBatch(
                        Map.of(), records.size(), TABLE, ErrorTable.defineTable(2, "errors"), false),
                new SourceOptions(Map.of("brokers", "127.0.0.1:1", "topic", "changes", "format", "debezium")));
    }

    private static List<List<Object>> applyChanges(DecodedBatch batch) {
        Map<Object, List<Object>> rowsByKey = new TreeMap<>();
        for (InputRows changes : batch.rows()) {
            IntStream.range(0, changes.rows().rowCount()).forEach(index -> {
                List<Object> row = changes.rows().columns().stream()
                        .map(column -> column.getObject(index))
                        .toList();
                rowsByKey.compute(row.getFirst(), (_, _) -> changes.isDelete(index) ? null : row);
            });
        }
        return List.copyOf(rowsByKey.values());
    }

    private static List<String> getReasons(DecodedBatch batch) {
        return batch.errorRows().stream()
                .map(InputRows::rows)
                .flatMap(rows -> IntStream.range(0, rows.rowCount())
                        .mapToObj(row -> rows.getColumn(4).getObject(row).toString()))
                .toList();
    }

    private static Object parseValue(DataType type, String text) {
        if (text == null) {
            return null;
        }
        VectorBuilder builder = new VectorBuilder(type, 1);
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        new TextFormat("UTC").parse(type, bytes, 0, bytes.length, builder);
        return builder.build().getObject(0);
    }

    private static TableDefinition defineTable(Map<String, DataType> typesByName) {
        List<Column> columns = new ArrayList<>();
        typesByName.forEach((name, type) -> columns.add(new Column(columns.size() + 1, name, type, true)));
        return new TableDefinition(1, "orders", columns, List.of(0), 4, List.of(0), null);
    }
}
