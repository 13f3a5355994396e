package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.CharMatcher;
import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KafkaSourceTest extends KafkaFixture {
    @Test
    void invalidRecordsAreKeptWithTheirReasons() throws Exception {
        createTableAndTopic("mixed", "id bigint NOT NULL, amount numeric(12,2)");
        broker.sendValues(
                "mixed",
                0,
                "{\"ID\": 1,\n \"amount\": 0.10}",
                "not JSON",
                "{\"id\": 2, \"amount\": \"ten\"}",
                "{\"amount\": 1}",
                "{\"id\": 3, \"extra\": 1}",
                null,
                "",
                "{\"id\": 4}{\"id\": 5}",
                "{\"_op\": \"delete\", \"id\": 1}",
                "{\"id\": 6",
                "{\"id\": 7}");
        createSource("mixed", "");
        waitForRecords("mixed", 11);
        assertThat(queryText("SELECT * FROM mixed ORDER BY id")).isEqualTo("1 0.10; 7 null");
        assertThat(queryText("SELECT kafka_offset, sqlstate FROM mixed_errors ORDER BY 1"))
                .isEqualTo("1 22P02; 2 22P02; 3 23502; 4 42703; 5 22004; 6 22P02; 7 22P02; 8 0A000; 9 22P02");
        assertThat(queryText("SELECT reason FROM mixed_errors WHERE value = '{\"id\": 2, \"amount\": \"ten\"}'::bytea"))
                .startsWith("column \"amount\", value \"ten\"");
        waitUntilTrue(
                "SELECT rejected_count = 9 AND lag = 0 AND offsets = '0:11' FROM sonmar.kafka_tasks WHERE source_name = 'mixed'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dropped_reject | reject | DROP amount                                                      | 3                    | 0 42703; 1 42703; 2 22P02
            dropped_ignore | ignore | DROP amount                                                      | 1; 3; 3000000000     | 2 22P02

            swapped_key    | reject | RENAME id TO old_id, ADD id int                                  | null 10 1; null null 3 | 1 22003; 2 22P02
            """)
    void aPartialBatchOfAnEarlierReleaseIsFinishedWithTheCurrentColumns(
            String name, String policy, String changes, String expectedRows, String expectedErrors) throws Exception {
        broker.createTopic(name, 1);
        cluster.execute("CREATE TABLE " + name + " (id bigint, amount bigint) WITH (bucket_key = 'id')");
        createSource(name, ", paused = true, unknown_fields = '" + policy + "'");
        broker.sendValues(
                name,
                0,
                "{\"id\": 1, \"amount\": 10}",
                "{\"id\": 3000000000, \"amount\": 1}",
                "invalid",
                "{\"id\": 3}");
        StoredSources.writePendingBatch(queryText("SHOW sonmar.metadata_address"), name, 4, 1);
        for (String change : changes.split(", ", -1)) {
            cluster.execute("ALTER TABLE " + name + " " + change);
        }
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = false)");
        waitForRecords(name, 4);
        assertThat(queryText("SELECT * FROM " + name + " ORDER BY id")).isEqualTo(expectedRows);
        assertThat(queryText("SELECT kafka_offset, sqlstate FROM " + name + "_errors ORDER BY 1"))
                .isEqualTo(expectedErrors);
        assertRejectedCountIsExact(name);
    }

    @Test
    void avroRecordsWaitForTheRegistryAndInvalidOnesAreKept() throws Exception {
        String schema = """
                {"type": "record", "name": "Sale", "fields": [{"name": "id", "type": "long"}%s]}""";
        List<Schema> schemas = Stream.of("", """
                , {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
                {"name": "day", "type": {"type": "int", "logicalType": "date"}},
                {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
                {"name": "ratio", "type": "double"}, {"name": "image", "type": "bytes"},
                {"name": "tags", "type": {"type": "array", "items": ["null", "string"]}},
                {"name": "details", "type": {"type": "map", "values": "int"}}""", """
                , {"name": "tags", "type": {"type": "array", "items": "null"}}""")
                .map(fields -> new Schema.Parser().parse(schema.formatted(fields)))
                .toList();
        createTableAndTopic(
                "sales",
                "id bigint, at timestamptz, day date, amount numeric(9,2), ratio float8, image bytea, tags text[], details jsonb");
        Path secret = Files.writeString(secretDirectory.resolve("registry"), "Bearer expired");
        try (AvroRegistry registry = new AvroRegistry(schemas, "Bearer valid")) {
            ByteBuffer bytes = ByteBuffer.wrap(new byte[] {-1, 0});
            broker.sendBytes(
                    "sales",
                    0,
                    registry.encodeRecord(0, 1L),
                    registry.encodeRecord(
                            1, 2L, -1L, 19_782, bytes, Double.NaN, bytes, Arrays.asList("é", null), Map.of("a", 1)),
                    "{}".getBytes(StandardCharsets.UTF_8),
                    new byte[] {0, 0, 0, 0, 9, 2},
                    new byte[] {0, 0, 0, 0, 1, 2},
                    new byte[] {0, 0, 0, 0, 0, 2, 2},
                    new byte[] {0, 0, 0, 0, 2, 2, -2, -1, -1, -1, -1, 127},
                    registry.encodeRecord(0, 3L));
            createSource(
                    "sales",
                    ", format = 'avro', schema_registry = '%s', schema_registry_authorization = '${secret:registry}'"
                            .formatted(registry.getUrl()));
            waitUntilTrue(
                    "SELECT bool_or(error LIKE '%status 401%' AND record_count = 0) FROM sonmar.kafka_tasks WHERE source_name = 'sales'");
            Files.writeString(secret, "Bearer valid");
            waitForRecords("sales", 8);
        }

        assertThat(
                        queryText(
                                "SELECT concat_ws(' ', id, at, day, amount, ratio, image, tags, details) FROM sales ORDER BY id"))
                .isEqualTo("1; 2 1969-12-31 23:59:59.999999+00 2024-02-29 -2.56 NaN \\xff00 {é,NULL} {\"a\": 1}; 3");
        assertThat(queryText("SELECT reason FROM sales_errors WHERE sqlstate = '22P03' ORDER BY kafka_offset"))
                .containsSubsequence("zero byte", "no schema 9", "ends before", "bytes follow", "values exceed");
    }

    @Test
    void validAvroValuesLoadAndAnUnusableSchemaRejectsItsRecords() throws Exception {
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION).parse("""
                {"type": "record", "name": "Sale", "namespace": "com.my-shop", "fields": [
                  {"name": "zero", "type": {"type": "bytes", "logicalType": "decimal", "precision": 38, "scale": 10}},
                  {"name": "from_double", "type": "double"}, {"name": "from_float", "type": "float"},
                  {"name": "amount", "type": {"type": "bytes", "logicalType": "big-decimal"}},
                  {"name": "delay", "type": {"type": "fixed", "name": "Delay", "size": 12, "logicalType": "duration"}},
                  {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
                  {"name": "ignored", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}""");
        // Its text has no "fields".
        Schema invalidSchema = Schema.createRecord("Incomplete", null, null, false);
        createTableAndTopic(
                "exact",
                "zero bigint, from_double bigint, from_float bigint, amount numeric, delay interval, at timestamptz");
        try (AvroRegistry registry = new AvroRegistry(List.of(schema, invalidSchema), "Bearer exact")) {
            Files.writeString(secretDirectory.resolve("exact"), "Bearer exact");
            broker.sendBytes("exact", 0, new byte[] {0, 0, 0, 0, 1, 2});
            for (long atMillis : List.of(Long.MAX_VALUE, -100_000_000_000_000L, 0L)) {
                broker.sendBytes(
                        "exact",
                        0,
                        registry.encodeRecord(
                                0,
                                ByteBuffer.wrap(new byte[1]),
                                1e7,
                                123_456_792f,
                                ByteBuffer.wrap(new byte[] {2, 125, 4}),
                                new GenericData.Fixed(
                                        schema.getField("delay").schema(),
                                        new byte[] {1, 0, 0, 0, 2, 0, 0, 0, -1, -1, -1, -1}),
                                atMillis,
                                Long.MAX_VALUE));
            }
            createSource(
                    "exact",
                    ", format = 'avro', unknown_fields = 'ignore', schema_registry = '%s', schema_registry_authorization = '${secret:exact}'"
                            .formatted(registry.getUrl()));
            waitForRecords("exact", 4);
        }

        assertThat(queryText("SELECT concat_ws(' ', zero, from_double, from_float, amount, delay, at) FROM exact"))
                .isEqualTo("0 10000000 123456792 1.25 1 mon 2 days 1193:02:47.295 1970-01-01 00:00:00+00");
        assertThat(queryText("SELECT kafka_offset, reason FROM exact_errors ORDER BY 1"))
                .containsSubsequence("0 cannot use schema 1", "1 column \"at\"", "2 column \"at\"");
    }

    @Test
    void anUpdateThatExceedsTheRowLimitIsRejectedAlone() throws Exception {
        createTableAndTopic("grown", "id bigint PRIMARY KEY, body text, notes text");
        cluster.execute("INSERT INTO grown VALUES (1, '" + "b".repeat(8_000_000) + "', NULL)");
        broker.sendValues(
                "grown",
                0,
                "{\"id\": 2}",
                "{\"_op\": \"update\", \"id\": 1, \"notes\": \"%s\"}".formatted("n".repeat(500_000)),
                "{\"id\": 3}");
        createSource("grown", "");
        waitForRecords("grown", 3);

        assertThat(queryText("SELECT id FROM grown WHERE notes IS NULL ORDER BY id"))
                .isEqualTo("1; 2; 3");
        assertThat(queryText("SELECT kafka_partition, kafka_offset, sqlstate FROM grown_errors"))
                .isEqualTo("0 1 54000");
        assertThat(queryText("SELECT sum(rejected_count) FROM sonmar.kafka_tasks WHERE source_name = 'grown'"))
                .isEqualTo("1");
    }

    @Test
    void anOversizedUpdateRejectsNoOtherRecordOfItsBatch() throws Exception {
        broker.createTopic("halved", 1);
        cluster.execute(
                "CREATE TABLE halved (id bigint PRIMARY KEY, v bigint, body text, notes text) WITH (version_column = 'v')",
                "INSERT INTO halved VALUES (9, 1, '" + "b".repeat(8_300_000) + "', NULL)");
        broker.sendValues(
                "halved",
                0,
                "{\"_op\": \"update\", \"id\": 1, \"v\": 2, \"notes\": \"later\"}",
                "{\"_op\": \"update\", \"id\": 9, \"v\": 2, \"notes\": \"%s\"}".formatted("n".repeat(100_000)),
                "{\"_op\": \"update\", \"id\": 9, \"v\": 3}",
                "{\"id\": 1, \"v\": 1}");
        createSource("halved", "");
        waitForRecords("halved", 4);

        assertThat(queryText("SELECT id, v, coalesce(notes, 'none') FROM halved ORDER BY id"))
                .isEqualTo("1 2 later; 9 3 none");
        assertThat(queryText("SELECT kafka_offset FROM halved_errors ORDER BY 1"))
                .isEqualTo("1");
    }

    @Test
    void anAvroUpdateWithANullIsRejected() throws Exception {
        String schema = """
                {"type": "record", "name": "Part", "fields": [{"name": "_op", "type": "string"}, {"name": "id", "type": "long"},
                  {"name": "a", "type": ["null", "long"]}, {"name": "%s", "type": ["null", "long"]}]}""";
        createTableAndTopic("parts", "id bigint PRIMARY KEY, a bigint, b bigint");
        List<Schema> schemas = Stream.of("b", "unknown")
                .map(field -> new Schema.Parser().parse(schema.formatted(field)))
                .toList();
        try (AvroRegistry registry = new AvroRegistry(schemas, "Bearer parts")) {
            Files.writeString(secretDirectory.resolve("parts"), "Bearer parts");
            broker.sendBytes(
                    "parts",
                    0,
                    registry.encodeRecord(0, "upsert", 1L, null, 20L),
                    registry.encodeRecord(0, "update", 1L, 11L, null),
                    registry.encodeRecord(1, "update", 1L, 12L, null));
            createSource(
                    "parts",
                    ", format = 'avro', unknown_fields = 'ignore', schema_registry = '%s', schema_registry_authorization = '${secret:parts}'"
                            .formatted(registry.getUrl()));
            waitForRecords("parts", 3);
        }

        assertThat(queryText("TABLE parts")).isEqualTo("1 12 20");
        assertThat(queryText("SELECT kafka_offset, reason FROM parts_errors"))
                .startsWith("1 column \"b\"")
                .contains("ambiguous");
    }

    @Test
    void aUserReadsNeitherTheRejectedRecordsNorTheErrorsOfASource() throws Exception {
        createTableAndTopic("hidden", "id bigint");
        cluster.execute(
                "CREATE USER outsider",
                "CREATE TABLE hidden_errors (kafka_partition integer, kafka_offset bigint, rejected_at timestamptz, sqlstate text, reason text, key bytea, value bytea)",
                "ALTER TABLE hidden_errors OWNER TO outsider");
        assertThatThrownBy(() -> createSource("hidden", "")).hasMessageContaining("no superuser");

        cluster.execute("DROP TABLE hidden_errors");
        createSource("hidden", "");
        cluster.execute("ALTER KAFKA SOURCE hidden SET (kafka.security.protocol = 'undefined')");
        String query = "SELECT max(error) FROM sonmar.kafka_tasks WHERE source_name = 'hidden'";
        waitUntilTrue("SELECT (" + query + ") IS NOT NULL");
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("SET ROLE outsider");
            assertThat(client.queryValue(query)).isEqualTo("the error is shown with the table's READ privilege");
        } finally {
            cluster.execute("DROP KAFKA SOURCE hidden");
        }
    }

    @Test
    void recordsApplyInTheOrderOfTheirVersions() throws Exception {
        broker.createTopic("versioned", 1);
        cluster.execute(
                "CREATE TABLE versioned (id bigint PRIMARY KEY, v int, a text, b text) WITH (version_column = 'v')");
        createSource("versioned", "");
        broker.sendValues(
                "versioned",
                0,
                "{\"id\": 1, \"v\": 2, \"a\": \"a\", \"b\": \"b\"}",
                "{\"_op\": \"delete\", \"id\": 2, \"v\": 2}");
        waitForRecords("versioned", 2);
        broker.sendValues(
                "versioned",
                0,
                "{\"id\": 1, \"v\": 1}",
                "{\"id\": 2, \"v\": 1}",
                "{\"_op\": \"update\", \"id\": 1, \"v\": \"invalid\"}",
                "{\"_op\": \"update\", \"id\": 1, \"a\": \"A\"}",
                "{\"_op\": \"update\", \"id\": 1, \"v\": 3, \"b\": \"B\"}");
        waitForRecords("versioned", 7);

        assertThat(queryText("SELECT * FROM versioned")).isEqualTo("1 3 a B");
        assertThat(queryText("SELECT kafka_offset, sqlstate FROM versioned_errors ORDER BY 1"))
                .isEqualTo("4 22P02; 5 23502");

        broker.sendValues(
                "versioned",
                0,
                "invalid",
                "{\"_op\": \"update\", \"id\": 1, \"v\": 2, \"a\": \"late\"}",
                "{\"id\": 3, \"v\": 1, \"a\": \"a\", \"b\": \"b\"}",
                "{\"_op\": \"update\", \"id\": 4, \"v\": 2, \"a\": \"early\"}");
        waitForRecords("versioned", 11);
        broker.sendValues("versioned", 0, "{\"_op\": \"update\", \"id\": 3, \"v\": 2, \"b\": \"B\"}");
        waitForRecords("versioned", 12);

        assertThat(queryText("SELECT * FROM versioned ORDER BY 1")).isEqualTo("1 3 a B; 3 2 a B");
        assertThat(queryText("SELECT kafka_offset FROM versioned_errors WHERE sqlstate = '23000' ORDER BY 1"))
                .isEqualTo("8; 10");
        assertThat(queryText("SELECT sum(rejected_count) FROM sonmar.kafka_tasks WHERE source_name = 'versioned'"))
                .isEqualTo("5");
    }

    /** Every second column refuses the values. */
    @Test
    void aRecordIsLoadedOrRejectedOnceBesideColumnSwaps() throws Exception {
        createTableAndTopic("swapped", "id bigint, amount bigint");
        createSource("swapped", "");
        int swapCount = 10;
        int recordCount = 50_000;
        for (int swap = 0; swap < swapCount; swap++) {
            broker.sendRecords(IntStream.range(0, recordCount / swapCount)
                    .mapToObj(_ -> new ProducerRecord<>("swapped", "{\"amount\": 70000}")));
            cluster.execute(
                    "BEGIN; ALTER TABLE swapped RENAME amount TO amount_%d; ALTER TABLE swapped ADD amount %s; COMMIT"
                            .formatted(swap, swap % 2 == 0 ? "smallint" : "bigint"));
        }
        waitForRecords("swapped", recordCount);
        assertThat(
                        queryText(
                                "SELECT (SELECT count(*) FROM swapped) + count(*), count(*) = count(DISTINCT kafka_offset) FROM swapped_errors"))
                .isEqualTo(recordCount + " t");
        assertRejectedCountIsExact("swapped");
    }

    private static void assertRejectedCountIsExact(String name) throws SQLException {
        assertThat(queryText("SELECT sum(rejected_count) FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'"))
                .isEqualTo(queryText("SELECT count(*) FROM " + name + "_errors"));
    }

    @Test
    void abortedTransactionsAreSkippedAndNewPartitionsAreRead() throws Exception {
        createTableAndTopic("ledger", "id bigint");
        broker.sendValues("ledger", 0, "{\"id\": 1}");
        createSource("ledger", ", start = 'latest'");
        try (var producer = broker.createProducer(Map.of("transactional.id", "ledger"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("ledger", "{\"id\": 2}")).get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("ledger", "{\"id\": 3}"));
            producer.commitTransaction();
        }
        broker.addPartitions("ledger", 2);
        broker.sendValues("ledger", 1, "{\"id\": 4}");
        waitForRecords("ledger", 2);
        assertThat(queryText("SELECT id FROM ledger ORDER BY id")).isEqualTo("3; 4");
    }

    @Test
    void aSourceIsPausedAlteredDroppedAndCreatedAtItsOffsets() throws Exception {
        createTableAndTopic("visits", "id bigint");
        createSource("visits", ", unknown_fields = 'ignore'");
        broker.sendValues("visits", 0, "{\"page\": {\"id\": [9]}, \"id\": 1}");
        waitForRecords("visits", 1);
        cluster.execute("ALTER KAFKA SOURCE visits SET (paused = true)");
        broker.sendValues("visits", 0, "{\"id\": 2, \"page\": \"home\"}");
        await().during(Duration.ofSeconds(1))
                .atMost(Duration.ofMinutes(1))
                .until(() -> queryText("SELECT count(*) FROM visits").equals("1"));
        cluster.execute("ALTER TABLE visits ADD COLUMN page text", "ALTER KAFKA SOURCE visits SET (paused = false)");
        waitForRecords("visits", 2);
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            for (String sql : List.of(
                    "DROP TABLE visits", "DROP TABLE visits_errors", "ALTER TABLE visits_errors DROP COLUMN reason")) {
                client.assertFails("2BP01", sql);
            }
            client.assertFails("0A000", "ALTER KAFKA SOURCE visits SET (topic = 'other')");
            client.assertFails(
                    "42710",
                    "CREATE KAFKA SOURCE visits INTO visits WITH (topic = 'visits', brokers = '" + broker.getAddress()
                            + "')");
        }
        String offsets = queryText("SELECT offsets FROM sonmar.kafka_tasks WHERE source_name = 'visits'");
        cluster.execute("DROP KAFKA SOURCE visits", "DROP KAFKA SOURCE IF EXISTS visits");
        broker.sendValues("visits", 0, "{\"id\": 3}");
        createSource("visits", ", start = '" + offsets + "'");
        waitForRecords("visits", 1);
        assertThat(queryText("SELECT * FROM visits ORDER BY id")).isEqualTo("1 null; 2 home; 3 null");
    }

    @Test
    void deletedOffsetsAndAReplacedTopicStopTheSource() throws Exception {
        createTableAndTopic("gaps", "id bigint");
        createSource("gaps", ", paused = true");
        broker.sendValues("gaps", 0, "{\"id\": 1}", "{\"id\": 2}");
        broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition("gaps", 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        cluster.execute("ALTER KAFKA SOURCE gaps SET (paused = false)");
        waitUntilTrue("SELECT error LIKE '%out of range%' FROM sonmar.kafka_tasks WHERE source_name = 'gaps'");
        assertThat(cluster.sendGet("gateway-1", "/metrics").body()
                        + cluster.sendGet("gateway-2", "/metrics").body())
                .contains("sonmar_kafka_failing_tasks 1");
        broker.getAdmin().deleteTopics(List.of("gaps")).all().get();
        broker.createTopic("gaps", 1);
        broker.sendValues("gaps", 0, "{\"id\": 3}");
        waitUntilTrue("SELECT error LIKE '%offsets belong to ID%' FROM sonmar.kafka_tasks WHERE source_name = 'gaps'");
        assertThat(queryText("SELECT count(*) FROM gaps")).isEqualTo("0");
    }

    /** Runs last, because restarting the broker makes every source fail for a moment. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aTruncatedLogStopsTheSourceAfterGrowingPastItsOffset() throws Exception {
        createTableAndTopic("diverged", "id bigint");
        createSource("diverged", "");
        broker.sendValues("diverged", 0, "{\"id\": 1}");
        waitForRecords("diverged", 1);
        cluster.execute("ALTER KAFKA SOURCE diverged SET (paused = true)");

        broker.restartWithEmptyLog("diverged");
        broker.sendValues("diverged", 0, "{\"id\": 2}", "{\"id\": 3}");
        cluster.execute("ALTER KAFKA SOURCE diverged SET (paused = false)");

        waitUntilTrue("SELECT error LIKE '%LogTruncation%' FROM sonmar.kafka_tasks WHERE source_name = 'diverged'");
        assertThat(queryText("SELECT id FROM diverged")).isEqualTo("1");
    }

    @Test
    void optionsAndPrivilegesAreChecked() throws Exception {
        createTableAndTopic("guarded", "id bigint");
        broker.sendValues("guarded", 0, "{\"id\": 1}");
        String create = "CREATE KAFKA SOURCE guarded INTO guarded WITH (brokers = '%s', %s)";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            Map.of(
                            "format = 'json'",
                            "22023",
                            "topic = 'guarded', tasks = 0",
                            "22023",
                            "topic = 'guarded', group_id = 'x'",
                            "22023",
                            "topic = 'guarded', start = '5:0'",
                            "22023",
                            "topic = 'guarded', format = debezium",
                            "42P16",
                            "topic = 'absent'",
                            "58000")
                    .forEach((options, state) ->
                            client.assertFails(state, create.formatted(broker.getAddress(), options)));
            client.execute(create.formatted(broker.getAddress(), "topic = 'guarded'"));
            client.execute("CREATE USER analyst");
        }
        try (SqlClient analyst = new SqlClient(DriverManager.getConnection(
                cluster.getProcesses().getNode("gateway-2").getJdbcUrl().replace("user=sonmar", "user=analyst")))) {
            analyst.assertFails("42501", "DROP KAFKA SOURCE guarded");
        }
        waitForRecords("guarded", 1);
        assertThat(queryText("SELECT id FROM guarded")).isEqualTo("1");
    }

    @Test
    void readsOverTlsWithoutStoringCredentials() throws Exception {
        createTableAndTopic("secured", "id bigint");
        broker.sendValues("secured", 0, "{\"id\": 1}");
        String login = KafkaBroker.LOGIN_MODULE + " required username=\"reader\" password=\"broker-secret\";";
        Files.writeString(secretDirectory.resolve("login"), login);
        Files.writeString(secretDirectory.resolve("expired"), login.replace("broker-secret", "incorrect"));
        Files.writeString(secretDirectory.resolve("store"), KafkaBroker.KEY_STORE_PASSWORD + "\n");
        String create = """
        CREATE KAFKA SOURCE secured INTO secured WITH (brokers = '%s', topic = 'secured', kafka.security.protocol = 'SASL_SSL',
            kafka.sasl.mechanism = 'PLAIN', kafka.sasl.jaas.config = '${secret:login}',
            kafka.ssl.keystore.location = '%2$s', kafka.ssl.keystore.password = '${secret:store}',
            kafka.ssl.truststore.location = '%2$s', kafka.ssl.truststore.password = '${secret:store}')
        """.formatted(broker.getSaslAddress(), broker.getKeyStore());
        Path otherKeyStore = KafkaBroker.createKeyStore(secretDirectory.resolve("other.p12"));
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            for (String value : List.of(login, "${secret:absent}", "${secret:../secrets/login}")) {
                client.assertFails("22023", create.replace("${secret:login}", value));
            }
            client.assertFails("58000", create.replace("secret:login", "secret:expired"));
            client.assertFails("58000", create.replace(broker.getKeyStore().toString(), otherKeyStore.toString()));
            client.execute(create);
            client.assertFails("22023", "ALTER KAFKA SOURCE secured SET (kafka.ssl.key.password = 'broker-secret')");
        }
        waitForRecords("secured", 1);

        assertThat(queryText("SELECT id FROM secured")).isEqualTo("1");
        assertThat(readGatewayLogs() + readMetadataFiles())
                .contains("${secret:login}")
                .doesNotContain("broker-secret", KafkaBroker.KEY_STORE_PASSWORD);
    }

    private static String readMetadataFiles() throws IOException {
        StringBuilder content = new StringBuilder();
        try (Stream<Path> paths =
                Files.walk(cluster.getProcesses().getNode("metadata-1").dataDirectory())) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                content.append(CharMatcher.is('\0').removeFrom(Files.readString(file, StandardCharsets.ISO_8859_1)));
            }
        }
        return content.toString();
    }

    private static void createTableAndTopic(String name, String columns) throws Exception {
        broker.createTopic(name, 1);
        cluster.execute("CREATE TABLE " + name + " (" + columns + ")");
    }
}
