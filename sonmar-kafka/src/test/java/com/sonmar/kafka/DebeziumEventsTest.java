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
import com.sonmar.kafka.client.SourceOptions;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** The required settings that determine how values are encoded. */
    private static final String REQUIRED_SETTINGS = """
            converter.schemas.enable=true
            converter.replace.null.with.default=false
            decimal.handling.mode=string
            include.unknown.datatypes=true
            """;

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
                "converter.schemas.enable=true",
                9,
                """
   INSERT INTO typed VALUES
   (2, -1234.56, 0.12345678901234567891, '1969-07-20', '2024-02-29 10:00:00.123', '1960-01-01 00:00:00.000001',
    '2024-06-01 12:00:00.5+02', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\\x00ff', '{"a": [1.10, "é"]}', true, 0.1, 'ü'),
   (3, 0, 1e-20, '2024-01-01', '2024-01-01', '2024-01-01', '2024-01-01', NULL, '', 'null', false, 'NaN', '')""",
                "UPDATE typed SET note = 'changed' WHERE id = 2",
                "UPDATE typed SET id = 4 WHERE id = 3",
                "DELETE FROM typed WHERE id = 1");
        // Only the snapshot's row has a NULL decimal.
        assertThat(getReasons(batch)).singleElement().asString().contains("decimal.handling.mode=string");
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            total   | string | "1.005"                        | "1.500"
            total   | double | 1e-99999999                    | 0.25
            totals  | array  | ["1.00", "1.005"]              | ["1.00", null]
            weight  | string | "0.12345678901234567891"       | "0.1"
            weight  | int64  | 9007199254740993               | 9007199254740992
            measure | double | 0.1234567890123                | 0.5
            day     | string | "2024-01-02T03:04:05Z"         | "2024-01-02T00:00:00Z"
            clock   | string | "2024-01-02T03:04:05Z"         | "03:04:05"
            clock   | string | "08:00:00Z"                    | "10:00:00"
            code    | string | "ab   "                        | "ab"
            """)
    void aValueThatItsColumnWouldRoundIsRejected(String field, String type, String inexactValue, String exactValue) {
        TableDefinition table = defineTable(ImmutableMap.of(
                "id",
                DataType.BIGINT,
                "total",
                DataType.ofNumeric(12, 2),
                "totals",
                DataType.ofArray(DataType.ofNumeric(12, 2)),
                "weight",
                DataType.DOUBLE,
                "measure",
                DataType.REAL,
                "day",
                DataType.DATE,
                "clock",
                DataType.TIME,
                "code",
                DataType.ofVarchar(2)));
        String event = """
                {"schema": {"fields": [{"field": "after", "fields": [{"field": "%1$s", "type": "%2$s"}]}]}, "payload": {"op": "c", "after": {"id": 1, "%1$s": %3$s}}}""";
        DecodedBatch batch = decodeRecords(
                table,
                Stream.of(inexactValue, exactValue)
                        .map(value -> createRecord(null, event.formatted(field, type, value)))
                        .toList());

        assertThat(getReasons(batch)).singleElement().asString().contains(field, "does not hold it exactly");
        assertThat(applyChanges(batch)).hasSize(1);
    }

    @Test
    void anIsoTimeIsNoTimeWithAZone() {
        String event = """
                {"schema": {"fields": [{"field": "after", "fields": [{"field": "clock", "type": "string", "name": "io.debezium.time.IsoTime"}]}]},
                 "payload": {"op": "c", "after": {"id": 1, "clock": "10:00:00Z"}}}""";

        DecodedBatch batch = decodeRecords(
                defineTable(ImmutableMap.of("id", DataType.BIGINT, "clock", DataType.TIME)),
                List.of(createRecord(null, event)));

        assertThat(getReasons(batch)).isEmpty();
        assertThat(applyChanges(batch)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"MicroTime, 66600000001, 18:30:00.000001", "Time, 1500, 00:00:01.5", "MicroTime, 86400000000, 24:00:00"
    })
    void aTimeOfDayFillsATimeColumn(String typeName, long value, String expectedText) {
        String event = """
                {"schema": {"fields": [{"field": "after", "fields": [{"field": "clock", "name": "io.debezium.time.%s"}]}]}, "payload": {"op": "c", "after": {"id": 1, "clock": %d}}}""";
        DecodedBatch batch = decodeRecords(
                defineTable(ImmutableMap.of("id", DataType.BIGINT, "clock", DataType.TIME)),
                List.of(createRecord(null, event.formatted(typeName, value))));

        assertThat(applyChanges(batch)).containsExactly(List.of(1L, parseValue(DataType.TIME, expectedText)));
    }

    @Test
    void eventsThatCannotBeAppliedExactlyAreRejected() throws Exception {
        DecodedBatch batch = captureChanges(
                "bare",
                "converter.schemas.enable=false",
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

    @Test
    void requiredSettingsKeepNullsAndSpecialNumbers() throws Exception {
        DecodedBatch batch = captureChanges(
                "required",
                REQUIRED_SETTINGS,
                7,
                "ALTER TABLE required REPLICA IDENTITY FULL, ALTER note SET DEFAULT 'none', ALTER weight TYPE numeric,"
                        + " ALTER details TYPE float8[] USING NULL",
                "INSERT INTO required (id, total, weight, note) VALUES (2, 1234, 'NaN', NULL), (3, -0.5, '-Infinity', DEFAULT), (4, 0, 'Infinity', '')",
                "INSERT INTO required (id, details) SELECT 5, array_agg(random()) FROM generate_series(1, 2000)",
                "UPDATE required SET paid = true WHERE id = 5",
                "INSERT INTO required (id, total) VALUES (6, 'NaN')");
        List<List<Object>> rows = applyChanges(batch);
        assertThat(rows.subList(1, 4))
                .map(row -> row.get(11) + " " + row.get(12))
                .containsExactly("NaN null", "-Infinity none", "Infinity ");
        assertThat(rows.get(1).get(1)).isEqualTo(parseValue(DataType.ofNumeric(12, 2), "1234"));
        assertThat(rows.get(4).subList(9, 11)).doesNotContainNull();
        assertThat(getReasons(batch)).singleElement().asString().contains("\"total\"", "NaN");
    }

    @ParameterizedTest
    @CsvSource({"toast_json, true, json", "toast_map, true, map", "toast_bare, false, json"})
    void noPlaceholderOverwritesAnUnchangedLargeValue(String table, boolean hasSchemas, String hstoreMode)
            throws Exception {
        Map<String, String> valuesByType = Map.of(
                "text[]", "array_agg(md5(n::text))",
                "bytea[]", "array_agg(md5(n::text)::bytea)",
                "integer[]", "array_agg(hashint4(n))",
                "bigint[]", "array_agg(hashint4(n))",
                "date[]", "array_agg(date '2000-01-01' + hashint4(n) % 100000)",
                "uuid[]", "array_agg(md5(n::text)::uuid)",
                "hstore", "hstore(array_agg(md5(n::text)))",
                "jsonb", "jsonb_agg(md5(n::text))");
        List<String> statements = new ArrayList<>(List.of("CREATE EXTENSION IF NOT EXISTS hstore"));
        Map<String, DataType> typesByName = new LinkedHashMap<>();
        TABLE.columns().forEach(column -> typesByName.put(column.name(), column.type()));
        valuesByType.forEach((type, value) -> {
            int id = typesByName.size();
            typesByName.put("large_" + id, DataType.JSONB);
            statements.add(1, "ALTER TABLE %s ADD large_%d %s".formatted(table, id, type));
            statements.add("INSERT INTO %s (id, large_%d) SELECT %2$d, %s FROM generate_series(1, 3000) n"
                    .formatted(table, id, value));
            statements.add("UPDATE %s SET paid = true WHERE id = %d".formatted(table, id));
        });

        var records = captureRecords(
                table,
                "converter.schemas.enable=" + hasSchemas + "\ndecimal.handling.mode=string\nhstore.handling.mode="
                        + hstoreMode,
                1 + 2 * valuesByType.size(),
                statements.toArray(String[]::new));
        DecodedBatch batch = decodeRecords(defineTable(typesByName), records);

        assertThat(getReasons(batch))
                .hasSameSizeAs(valuesByType.keySet())
                .allMatch(reason -> reason.contains("omits this unchanged value; set REPLICA IDENTITY FULL"));
        assertThat(applyChanges(batch)).hasSize(1 + valuesByType.size());
    }

    @Test
    void noNullOverwritesAnUnchangedLargeValue() throws Exception {
        List<String> statements = new ArrayList<>();
        Map<String, String> valuesByType = ImmutableMap.of(
                "float8[]", "array_agg(random())",
                "numeric[]", "array_agg(random())",
                "smallint[]", "array_agg(random() * 30000)",
                "timestamptz[]", "array_agg(to_timestamp(random() * 1e9))",
                "varchar[]", "array_agg(md5(n::text))",
                "bit varying", "string_agg(hashint4(n)::bit(32)::text, '')::varbit");
        valuesByType.forEach((type, value) -> statements.addAll(List.of(
                "ALTER TABLE omitted DROP details, ADD details " + type,
                "INSERT INTO omitted (id, details) SELECT max(id) + 1, (SELECT %s FROM generate_series(1, 5000) n) FROM omitted"
                        .formatted(value),
                "UPDATE omitted SET paid = true WHERE id = (SELECT max(id) FROM omitted)")));
        var records = captureRecords(
                "omitted", REQUIRED_SETTINGS, 1 + 2 * valuesByType.size(), statements.toArray(String[]::new));

        assertThat(IntStream.rangeClosed(1, valuesByType.size())
                        .mapToObj(index -> String.join("", getReasons(decodeRecords(List.of(records.get(2 * index)))))))
                .allMatch(reason -> reason.contains("REPLICA IDENTITY FULL"));
    }

    @Test
    void aDefaultThatMayStandForNullIsRejected() throws Exception {
        DecodedBatch batch = decodeRecords(captureRecords(
                "replaced",
                REQUIRED_SETTINGS + "converter.replace.null.with.default=true",
                "ALTER TABLE replaced ALTER note SET DEFAULT 'none', ALTER zoned SET DEFAULT now(), ALTER weight SET DEFAULT 0.1",
                5,
                "INSERT INTO replaced (id, note, weight) VALUES (2, NULL, 1), (3, 'other', 1)",
                "UPDATE replaced SET zoned = NULL WHERE id = 3",
                "UPDATE replaced SET zoned = now(), weight = NULL WHERE id = 3"));

        assertThat(applyChanges(batch)).extracting(List::getFirst).containsExactly(1L, 3L);
        assertThat(String.join("\n", getReasons(batch)))
                .hasLineCount(3)
                .containsSubsequence("\"note\"", "replace.null.with.default=false", "\"zoned\"", "\"weight\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            days    | date[]      | {2024-02-29,NULL}        | ["2024-02-29", null]
            moments | timestamp[] | {2024-02-29 10:00:00.50} | ["2024-02-29T10:00:00.5"]
            """)
    void anArrayHasTheValuesOfItsElements(String table, String type, String array, String expectedJson)
            throws Exception {
        DecodedBatch batch = decodeRecords(captureRecords(
                table,
                REQUIRED_SETTINGS,
                "ALTER TABLE %s ALTER details TYPE %s USING '%s'".formatted(table, type, array),
                1));

        assertThat(applyChanges(batch).getFirst().get(9)).isEqualTo(parseValue(DataType.JSONB, expectedJson));
    }

    @Test
    void aBitStringIsNotStoredAsText() throws Exception {
        DecodedBatch batch = decodeRecords(
                captureRecords("bits", REQUIRED_SETTINGS, "ALTER TABLE bits ALTER note TYPE varbit USING B'0011'", 1));

        assertThat(getReasons(batch)).singleElement().asString().contains("\"note\"", "bit string");
    }

    @Test
    void anArrayOfBitStringsIsRejected() throws Exception {
        DecodedBatch batch = decodeRecords(captureRecords(
                "masks", REQUIRED_SETTINGS, "ALTER TABLE masks ALTER details TYPE bit(3)[] USING '{101}'", 1));

        assertThat(getReasons(batch)).singleElement().asString().contains("\"details\"", "bit(n)[]");
    }

    @Test
    void aValueOfAnUnknownTypeArrivesAsBytes() throws Exception {
        DecodedBatch batch = decodeRecords(captureRecords(
                "included",
                REQUIRED_SETTINGS,
                "ALTER TABLE included ALTER data TYPE pg_lsn USING '0/1A'",
                2,
                "UPDATE included SET paid = true"));
        assertThat(applyChanges(batch).getFirst().get(8)).isEqualTo(parseValue(DataType.BYTEA, "0/1A"));
    }

    /** PostgreSQL does not enforce a column's number of dimensions, so no check of its catalog excludes these. */
    @ParameterizedTest
    @CsvSource({"grid_numbers, integer[]", "grid_strings, text[]"})
    void aMultidimensionalArrayIsRejected(String table, String type) throws Exception {
        DecodedBatch batch = decodeRecords(captureRecords(
                table,
                REQUIRED_SETTINGS,
                "ALTER TABLE %s ALTER details TYPE %s USING '{{1,2},{3,4}}'".formatted(table, type),
                2,
                "UPDATE " + table + " SET details = '{{5},{6}}'"));
        assertThat(getReasons(batch)).hasSize(2).allMatch(reason -> reason.contains("multidimensional"));
    }

    @Test
    void aNegativeZeroKeepsItsSign() {
        DecodedBatch batch =
                decodeRecords(List.of(createRecord(null, "{\"op\": \"c\", \"after\": {\"id\": 1, \"weight\": -0.0}}")));
        assertThat(applyChanges(batch).getFirst().get(11)).hasToString("-0.0");
    }

    @Test
    void aTombstoneDeletesItsKeyWithoutTheDeleteEvent() throws Exception {
        var records = captureRecords("deleted", REQUIRED_SETTINGS, 3, "DELETE FROM deleted");
        DecodedBatch batch = decodeRecords(List.of(records.getFirst(), records.getLast()));
        assertThat(getReasons(batch)).isEmpty();
        assertThat(applyChanges(batch)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
  {"code": 1} | {"op": "d", "before": {"code": 1, "id": 0}}           | not the primary key
  {"code": 1} |                                                      | not the primary key
              | {"op": "u", "before": {"id": 1}, "after": {"id": 2}} | changes the primary key
              | {"op": "c", "after": {"id": 1, "extra": 2}}          | "extra" does not exist
              | {"op": "d", "before": null}                          | no "before"
              | {"op": "c", "after": {"note": "x"}}                  | not-null
              | {"op": "c", "after": {"id": 1, "total": 1e9999999999}} | out of range
              | {"id": 1}                                            | expected c, r, u or d
              | {"op": "c"                                           | invalid JSON
  """)
    void malformedEventsAreRejected(String key, String value, String expectedReason) {
        DecodedBatch batch = decodeRecords(List.of(createRecord(key, value)));
        assertThat(batch.rows()).isEmpty();
        assertThat(getReasons(batch)).singleElement().asString().contains(expectedReason);
    }

    private static DecodedBatch captureChanges(String table, String settings, int recordCount, String... statements)
            throws Exception {
        return decodeRecords(captureRecords(table, settings, recordCount, statements));
    }

    private static List<ConsumerRecord<byte[], byte[]>> captureRecords(
            String table, String settings, int recordCount, String... statements) throws Exception {
        return captureRecords(table, settings, "", recordCount, statements);
    }

    /** Returns the snapshot of a table with the one row 1 after {@code setupSql}, followed by the changes of {@code statements}. */
    private static List<ConsumerRecord<byte[], byte[]>> captureRecords(
            String table, String settings, String setupSql, int recordCount, String... statements) throws Exception {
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
   slot.drop.on.stop=true
   plugin.name=pgoutput
   table.include.list=public.%1$s
   skipped.operations=none
   %3$s
   """.formatted(
                table,
                URI.create(postgres.getJdbcUrl().substring("jdbc:".length())).getPort(),
                settings)));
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
                    + " weight float8, note text); INSERT INTO " + table + " VALUES (1);" + setupSql);
            Thread.ofPlatform().daemon().start(engine);
            await().atMost(Duration.ofMinutes(1)).until(() -> records.size() == 1);
            for (String sql : statements) {
                statement.execute(sql);
            }
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(records).hasSize(recordCount));
        }
        return records;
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
        return decodeRecords(TABLE, records);
    }

    private static DecodedBatch decodeRecords(TableDefinition table, List<ConsumerRecord<byte[], byte[]>> records) {
        return DecodedBatch.decodeRecords(
                records,
                new BatchLayout(table, ErrorTable.defineTable(2, "errors"), false),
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
