package com.sonmar.kafka.debezium.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.debezium.apply.GenerationScanner.StoredRow;
import com.sonmar.testsupport.PostgresOracle;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks tables of a real PostgreSQL, and the settings that a mock of Kafka Connect's REST API returns. */
class UpstreamCheckTest {
    private static final String SECRET = "Basic c2VjcmV0";
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "copy",
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "note", DataType.TEXT, true)),
            List.of(0),
            4,
            List.of(0),
            null);
    private static final String SETTINGS = """
            connector.class=io.debezium.connector.postgresql.PostgresConnector
            plugin.name=pgoutput
            topic.prefix=shop
            database.dbname=postgres
            database.password=connector-secret
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.replace.null.with.default=false
            decimal.handling.mode=string
            include.unknown.datatypes=true
            skipped.operations=none
            event.converting.failure.handling.mode=fail
            """;

    private static PostgresOracle postgres;
    private static HttpServer connect;
    private static volatile byte[] response;
    private static volatile String taskState = "RUNNING";

    @TempDir
    static Path secretDirectory;

    @BeforeAll
    static void startServers() throws IOException {
        postgres = PostgresOracle.start();
        Files.writeString(secretDirectory.resolve("connect"), SECRET + "\n");
        connect = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        connect.createContext("/connectors/shop/config", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(
                        SECRET.equals(exchange.getRequestHeaders().getFirst("Authorization")) ? 200 : 401, 0);
                exchange.getResponseBody().write(response);
            }
        });
        connect.createContext("/connectors/shop/status", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("""
                        {"connector": {"state": "RUNNING"}, "tasks": [{"state": "%s"}]}""".formatted(taskState).getBytes(StandardCharsets.UTF_8));
            }
        });
        connect.start();
    }

    @AfterAll
    static void stopServers() {
        connect.stop(0);
        postgres.close();
    }

    @BeforeEach
    void createSourceTable() throws Exception {
        executeSql("""
                DROP SCHEMA public CASCADE; CREATE SCHEMA public; DROP PUBLICATION IF EXISTS dbz_publication;
                CREATE TABLE orders (id bigint PRIMARY KEY, note text, unused interval[]); ALTER TABLE orders REPLICA IDENTITY FULL;
                CREATE PUBLICATION dbz_publication FOR TABLE orders""");
        setSettings("");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            value.converter.replace.null.with.default=true | value.converter.replace.null.with.default=false
            include.unknown.datatypes=false                | include.unknown.datatypes=true
            decimal.handling.mode=double                   | decimal.handling.mode=string
            skipped.operations=t                           | skipped.operations=none
            snapshot.mode=always                           | snapshot.mode=initial
            snapshot.mode=no_data                          | snapshot.mode=initial
            key.converter=                                 | key.converter=org.apache.kafka.connect.json.JsonConverter
            snapshot.select.statement.overrides=a.b        | remove the connector's snapshot.select.statement.overrides
            transforms=unwrap                              | transform "unwrap"
            column.exclude.list=public.orders.no.*         | column "note"
            column.include.list=public.orders.id           | column "note"
            database.dbname=other                          | database_url
            time.precision.mode=connect                    | time.precision.mode=adaptive
            slot.drop.on.stop=true                         | slot.drop.on.stop=false
            producer.override.acks=0                       | producer.override.acks=all
            converters=custom                              | remove the connector's converters
            post.processors=reselect                       | remove the connector's post.processors
            slot.stream.params=origin=none                 | remove the connector's slot.stream.params
            setting.of.a.later.release=true                | remove the connector's setting.of.a.later.release
            table.include.list=public.order,public.other   | table.include.list, which omits public.orders
            table.exclude.list=public.ORD.*                | table.exclude.list, which omits
            schema.include.list=other                      | schema.include.list, which omits
            schema.exclude.list=public                     | schema.exclude.list, which omits
            snapshot.include.collection.list=public.other  | snapshot.include.collection.list, which omits
            table.include.list=${file:/etc/tables:names}   | valid regular expressions
            column.truncate.to.5.chars=public.orders.note  | column.truncate.* omits or changes it
            column.mask.hash.MD5.with.salt.connector-secret=.*note | column.mask.* omits or changes it
            topic.delimiter=_                              | instead of shop_public_orders
            topic.prefix=other                             | source_table
            publication.name=other                         | publication other
            """)
    void aSettingThatLosesChangesIsNamed(String setting, String expectedProblem) throws Exception {
        setSettings(setting);
        assertThat(findProblems(Map.of())).contains(expectedProblem).doesNotContain(";", "connector-secret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER TABLE orders DROP note, ADD note text GENERATED ALWAYS AS ('a') STORED | "note" from table "copy", because PostgreSQL does not stream
            ALTER TABLE orders ALTER note TYPE interval[] USING NULL                      | "note" from table "copy", because Debezium cannot send its type interval[]
            ALTER TABLE orders ALTER note TYPE money[] USING NULL                         | money[]
            ALTER TABLE orders ALTER note TYPE bit(1)[] USING NULL                        | bit(1)[]
            CREATE DOMAIN masks varbit[]; ALTER TABLE orders ALTER note TYPE masks USING NULL | masks
            ALTER TABLE orders ALTER note TYPE integer[][] USING NULL                     | multidimensional
            ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id) DEFERRABLE | NOT DEFERRABLE
            ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id, note)    | primary key of public.orders, which is [id, note]
            ALTER TABLE orders REPLICA IDENTITY DEFAULT                                   | REPLICA IDENTITY FULL
            ALTER PUBLICATION dbz_publication SET (publish = 'insert, update')            | publication
            ALTER PUBLICATION dbz_publication SET TABLE orders WHERE (id > 0)             | publication
            ALTER PUBLICATION dbz_publication SET TABLE orders (id)                       | publication
            CREATE TABLE child () INHERITS (orders)                                       | NO INHERIT
            ALTER TABLE orders ALTER note TYPE interval USING NULL                        | interval.handling.mode=string
            ALTER TABLE orders ALTER id TYPE time USING NULL                              | key column "id" the type time
            DROP TABLE orders                                                             | no table public.orders
            """)
    void aTableThatLosesChangesIsNamed(String sql, String expectedProblem) throws Exception {
        executeSql(sql);
        assertThat(findProblems(Map.of())).contains(expectedProblem).doesNotContain(";");
    }

    @Test
    void settingsThatKeepTheCopiedColumnsAreAccepted() throws Exception {
        setSettings("""
                name=shop
                tasks.max=1
                heartbeat.interval.ms=1000
                converters=
                table.include.list=public.other, public.ord.*
                snapshot.include.collection.list=public.orders
                column.mask.with.8.chars=public.orders.unused,public.other.note
                transforms=route
                transforms.route.type=org.apache.kafka.connect.transforms.RegexRouter
                transforms.route.regex=shop.public.(.*)
                transforms.route.replacement=copies-$1""");
        assertThat(findProblems(Map.of("topic", "copies-orders", "source_table", "public.orders")))
                .isEmpty();
        assertThat(findProblems(Map.of())).contains("instead of copies-orders");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            status    | ALTER TYPE status RENAME VALUE 'new' TO 'open'             | enum label
            status[]  | ALTER TYPE status RENAME VALUE 'new' TO 'open'             | enum label
            statuses  | ALTER TYPE status RENAME VALUE 'new' TO 'open'             | enum label
            pair      | ALTER TYPE status RENAME VALUE 'new' TO 'open'             | enum label
            pair      | ALTER TYPE pair ADD ATTRIBUTE third integer                | composite type
            pair      | ALTER TYPE pair DROP ATTRIBUTE second                      | composite type
            pair      | ALTER TYPE pair RENAME ATTRIBUTE second TO other           | ``
            status    | ALTER TYPE status ADD VALUE 'sent' BEFORE 'new'            | ``
            text      | ALTER TYPE status RENAME VALUE 'new' TO 'open'             | ``
            text      | ALTER PUBLICATION dbz_publication DROP TABLE orders; ALTER PUBLICATION dbz_publication ADD TABLE orders | publication
            text      | ALTER PUBLICATION dbz_publication SET (publish = 'insert'); ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, delete, truncate') | publication
            text      | CREATE TABLE other (id int); ALTER PUBLICATION dbz_publication SET TABLE orders, other | ``
            """)
    void ddlOutsideTheTableIsDetected(String type, String sql, String expectedProblem) throws Exception {
        executeSql("""
                CREATE TYPE status AS ENUM ('new'); CREATE DOMAIN statuses status[]; CREATE TYPE pair AS (first status, second integer);
                ALTER TABLE orders ALTER note TYPE %s USING NULL, ALTER unused TYPE status USING NULL""".formatted(type));
        UpstreamCheck check = createCheck(Map.of());
        TableIdentity identity = check.checkSource(TABLE);
        executeSql(sql);
        String problems = Objects.toString(check.inspectSource(TABLE, identity).problems(), "");
        assertThat(problems).contains(expectedProblem);
        assertThat(problems.isEmpty()).as(problems).isEqualTo(expectedProblem.isEmpty());
    }

    @Test
    void aColumnThatHasMissedValuesIsDetectedOnceItIsCopied() {
        TableDefinition keysOnly = TABLE.withColumns(TABLE.columns().subList(0, 1));
        UpstreamCheck rejecting = createCheck(Map.of());
        assertThat(rejecting
                        .inspectSource(TABLE, rejecting.checkSource(keysOnly))
                        .problems())
                .isNull();
        UpstreamCheck ignoring = createCheck(Map.of("unknown_fields", "ignore"));
        assertThat(ignoring.inspectSource(TABLE, ignoring.checkSource(keysOnly)).problems())
                .contains("\"note\"", "earlier values");
        TableDefinition replaced =
                TABLE.withColumns(List.of(TABLE.columns().getFirst(), new Column(3, "note", DataType.TEXT, true)));
        assertThat(rejecting
                        .inspectSource(replaced, rejecting.checkSource(TABLE))
                        .problems())
                .contains("\"note\"", "earlier values");
    }

    @Test
    void aRenamedSourceColumnIsReportedUntilItsCopyIsRenamed() throws Exception {
        UpstreamCheck check = createCheck(Map.of("unknown_fields", "ignore"));
        TableIdentity identity = check.checkSource(TABLE);
        executeSql("ALTER TABLE orders RENAME note TO remark");
        UpstreamCheck.Result result = check.inspectSource(TABLE, identity);
        assertThat(result.problems()).isNull();
        assertThat(requireNonNull(result.identity()).findUnmatchedColumn(TABLE).orElseThrow())
                .contains("\"note\"");

        TableDefinition renamed = TABLE.withColumns(
                List.of(TABLE.columns().getFirst(), TABLE.columns().getLast().withName("remark")));
        result = check.inspectSource(renamed, result.identity());
        assertThat(result.problems()).isNull();
        assertThat(requireNonNull(result.identity()).findUnmatchedColumn(renamed))
                .isEmpty();
    }

    @Test
    void aTableWithoutLargeColumnsNeedsNoFullIdentity() throws Exception {
        assertThat(findProblems(Map.of())).isEmpty();
        executeSql("ALTER TABLE orders REPLICA IDENTITY DEFAULT, ALTER note TYPE integer USING NULL");
        assertThat(findProblems(Map.of())).isEmpty();
    }

    @Test
    void eachPartitionNeedsTheReplicaIdentity() throws Exception {
        executeSql("""
                CREATE TABLE parts (id bigint PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT;
                ALTER PUBLICATION dbz_publication SET TABLE parts; ALTER PUBLICATION dbz_publication SET (publish_via_partition_root = true)""");
        assertThat(findProblems(Map.of("topic", "shop.public.parts"))).contains("REPLICA IDENTITY FULL");
        executeSql("ALTER TABLE part REPLICA IDENTITY FULL");
        assertThat(findProblems(Map.of("topic", "shop.public.parts"))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DROP TABLE parts; CREATE TABLE parts (id bigint PRIMARY KEY); ALTER PUBLICATION dbz_publication SET TABLE parts | was replaced
            DROP TABLE part                                                     | partition
            ALTER TABLE parts ALTER note TYPE integer USING note * 100          | "note"
            ALTER TABLE parts DROP note, ADD note integer                       | "note"
            ALTER TABLE parts ALTER other TYPE bigint USING other * 100         | rewritten
            ALTER TABLE parts ALTER note SET DEFAULT 5, ADD extra int DEFAULT 5 | ``
            CREATE TABLE later PARTITION OF parts FOR VALUES FROM (10) TO (20)  | ``
            VACUUM FULL parts                                                   | ``
            """)
    void ddlThatChangesCopiedRowsIsDetected(String sql, String expectedProblem) throws Exception {
        String problems = findProblemsAfter("INSERT INTO parts VALUES (1)", sql);
        assertThat(problems).contains(expectedProblem);
        assertThat(problems.isEmpty()).as(problems).isEqualTo(expectedProblem.isEmpty());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE later (LIKE parts); INSERT INTO later VALUES (30); ALTER TABLE parts ATTACH PARTITION later DEFAULT | later was attached
            ALTER TABLE parts ATTACH PARTITION loaded DEFAULT                                      | loaded was attached
            CREATE TABLE later (LIKE parts) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF later DEFAULT; INSERT INTO later VALUES (30); ALTER TABLE parts ATTACH PARTITION later DEFAULT | later was attached
            ALTER TABLE parts DETACH PARTITION second; UPDATE second SET note = 1; ALTER TABLE parts ATTACH PARTITION second DEFAULT | partition of it was removed
            TRUNCATE second                                                                        | second was truncated
            TRUNCATE second; INSERT INTO parts VALUES (11)                                         | second was truncated
            TRUNCATE second; ALTER TABLE parts ALTER other TYPE bigint                             | was truncated
            CREATE TABLE later (LIKE parts); ALTER TABLE parts ATTACH PARTITION later DEFAULT      | ``
            CREATE TABLE later PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (30)           | ``
            TRUNCATE part, second; INSERT INTO parts VALUES (1), (10)                              | was truncated
            CREATE TABLE later PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (30), (31); COMMIT; TRUNCATE later; INSERT INTO parts VALUES (30) | later was truncated
            CREATE UNLOGGED TABLE later PARTITION OF parts DEFAULT                                 | SET LOGGED
            VACUUM FULL second                                                                     | ``
            VACUUM FULL parts                                                                      | ``
            """)
    void aPartitionThatGainsOrLosesRowsWithoutEventsIsDetected(String sql, String expectedProblem) throws Exception {
        String problems = findProblemsAfter("""
                CREATE TABLE second PARTITION OF parts FOR VALUES FROM (10) TO (20); INSERT INTO parts VALUES (1), (10), (11);
                CREATE TABLE loaded (LIKE parts); INSERT INTO loaded VALUES (30)""", sql);
        assertThat(problems).contains(expectedProblem);
        assertThat(problems.isEmpty()).as(problems).isEqualTo(expectedProblem.isEmpty());
    }

    @Test
    void aLoadIntoAnUnloggedTableIsDetected() throws Exception {
        executeSql(
                "DROP PUBLICATION dbz_publication; CREATE PUBLICATION dbz_publication FOR ALL TABLES; INSERT INTO orders VALUES (1)");
        UpstreamCheck check = createCheck(Map.of());
        TableIdentity identity = check.checkSource(TABLE);
        executeSql("VACUUM FULL orders");
        assertThat(check.inspectSource(TABLE, identity).problems()).isNull();
        executeSql("ALTER TABLE orders SET UNLOGGED; INSERT INTO orders VALUES (2); ALTER TABLE orders SET LOGGED");
        assertThat(check.inspectSource(TABLE, identity).problems()).contains("orders was truncated, or rewritten");
    }

    @Test
    void aLookupFindsTheAbsentKeysAmongMany() throws Exception {
        executeSql("INSERT INTO orders SELECT generate_series(0, 2498)");
        List<StoredRow> rows = IntStream.range(-1, 2500)
                .mapToObj(id -> new StoredRow(0, id, List.of(id == 7 ? "no bigint" : Integer.toString(id))))
                .toList();
        createCheck(Map.of())
                .runWithProbe(probe -> assertThat(probe.findAbsentRows(TABLE, rows))
                        .containsExactlyInAnyOrder(rows.getFirst(), rows.getLast()));
    }

    @Test
    void aKeyOfAnUnknownTypeIsLookedUp() throws Exception {
        executeSql("ALTER TABLE orders ALTER id TYPE pg_lsn USING NULL; INSERT INTO orders VALUES ('0/1')");
        TableDefinition table = TABLE.withColumns(List.of(new Column(1, "id", DataType.BYTEA, false)));
        List<StoredRow> rows =
                List.of(new StoredRow(0, 0, List.of("\\x302f31")), new StoredRow(0, 1, List.of("\\x302f32")));
        createCheck(Map.of())
                .runWithProbe(
                        probe -> assertThat(probe.findAbsentRows(table, rows)).containsExactly(rows.getLast()));
    }

    @Test
    void aConnectorThatDoesNotAnswerOrRunIsAnErrorUntilItDoes() throws Exception {
        response = "no JSON".getBytes(StandardCharsets.UTF_8);
        UpstreamMonitor monitor = new UpstreamMonitor(createCheck(Map.of()), Duration.ofMillis(200));
        Callable<String> pollError = () -> {
            monitor.pollCheck(() -> TABLE, null);
            return Objects.toString(monitor.getError(), "");
        };
        await().atMost(Duration.ofMinutes(1)).until(pollError, error -> error.contains("cannot read the connector"));
        taskState = "FAILED";
        setSettings("");
        await().atMost(Duration.ofMinutes(1)).until(pollError, error -> error.contains("its task is FAILED"));
        taskState = "RUNNING";
        await().atMost(Duration.ofMinutes(1)).until(pollError, String::isEmpty);
    }

    @Test
    void aSettingThatAnEarlierReleaseAcceptedNeedsNoReload() throws Exception {
        UpstreamCheck check = createCheck(Map.of());
        TableIdentity stored = createLegacyIdentity(check);
        setSettings("snapshot.mode=no_data");
        UpstreamMonitor monitor = new UpstreamMonitor(check, Duration.ofMillis(200));
        Callable<String> pollError = () -> {
            monitor.pollCheck(() -> TABLE, stored);
            return Objects.toString(monitor.getError(), "");
        };
        await().atMost(Duration.ofMinutes(1)).until(pollError, error -> error.contains("snapshot.mode"));
        assertThat(check.inspectSource(TABLE, monitor.pollCheck(() -> TABLE, stored))
                        .needsReload())
                .isFalse();
        setSettings("");
        await().atMost(Duration.ofMinutes(1)).until(pollError, String::isEmpty);

        TableIdentity accepted = monitor.pollCheck(() -> TABLE, stored);
        setSettings("snapshot.mode=no_data");
        assertThat(check.inspectSource(TABLE, accepted).needsReload()).isTrue();
        executeSql("ALTER TABLE orders DROP note, ADD note text");
        assertThat(check.inspectSource(TABLE, stored).needsReload()).isTrue();
    }

    @Test
    void anUpgradedSourceWithARefusedSettingDetectsAnAlteredPublication() throws Exception {
        UpstreamCheck check = createCheck(Map.of());
        TableIdentity stored = createLegacyIdentity(check);
        setSettings("snapshot.mode=no_data");
        TableIdentity provisional = check.inspectSource(TABLE, stored).identity();
        executeSql("ALTER PUBLICATION dbz_publication SET (publish = 'insert')");
        executeSql("ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, delete, truncate')");
        UpstreamCheck.Result result = check.inspectSource(TABLE, provisional);
        assertThat(result.problems()).contains("publication was replaced or altered");
        assertThat(result.needsReload()).isTrue();
    }

    /** Returns an identity without a publication version, as release 0.4.0 stored it. */
    private static TableIdentity createLegacyIdentity(UpstreamCheck check) {
        TableIdentity identity = requireNonNull(check.checkSource(TABLE));
        return new TableIdentity(
                identity.fileNodesByRelation(),
                identity.columns(),
                identity.attachVersionsByPartition(),
                identity.oldestTransactionId(),
                null,
                identity.columnIdsByNumber(),
                false);
    }

    @Test
    void aNewColumnMayTakeTheNameOfOneThatWasRenamedInBothTables() throws Exception {
        UpstreamCheck check = createCheck(Map.of());
        TableIdentity identity = check.checkSource(TABLE);
        executeSql("ALTER TABLE orders RENAME note TO old_note; ALTER TABLE orders ADD note text");
        TableDefinition migrated = TABLE.withColumns(List.of(
                TABLE.columns().getFirst(),
                new Column(2, "old_note", DataType.TEXT, true),
                new Column(3, "note", DataType.TEXT, true)));
        assertThat(check.inspectSource(migrated, identity).problems()).isNull();
        assertThat(check.inspectSource(TABLE, identity).needsReload()).isTrue();
    }

    @Test
    void aColumnWithADefaultIsDetectedOnceItIsCopied() throws Exception {
        TableDefinition keysOnly = TABLE.withColumns(TABLE.columns().subList(0, 1));
        UpstreamCheck check = createCheck(Map.of());
        executeSql("ALTER TABLE orders DROP note");
        TableIdentity identity = check.checkSource(keysOnly);
        executeSql("ALTER TABLE orders ADD note text DEFAULT 'none'");
        UpstreamCheck.Result result = check.inspectSource(keysOnly, identity);
        assertThat(result.problems()).isNull();
        assertThat(check.inspectSource(TABLE, result.identity()).problems()).contains("\"note\"", "default");
    }

    private static String findProblemsAfter(String setupSql, String sql) throws SQLException {
        executeSql("""
                CREATE TABLE parts (id bigint PRIMARY KEY, note integer, other integer) PARTITION BY RANGE (id);
                CREATE TABLE part PARTITION OF parts FOR VALUES FROM (0) TO (10);
                ALTER PUBLICATION dbz_publication SET TABLE parts; ALTER PUBLICATION dbz_publication SET (publish_via_partition_root = true)""");
        executeSql(setupSql);
        UpstreamCheck check = createCheck(Map.of("topic", "shop.public.parts"));
        TableIdentity identity = check.checkSource(TABLE);
        executeSql(sql);
        return Objects.toString(check.inspectSource(TABLE, identity).problems(), "");
    }

    @Test
    void signalsAllowBlockingSnapshots() throws Exception {
        assertThat(createCheck(Map.of()).excludesBlockingSnapshots()).isTrue();
        for (String setting :
                List.of("signal.data.collection=public.signals", "signal.enabled.channels=source, kafka")) {
            setSettings(setting);
            assertThat(createCheck(Map.of()).excludesBlockingSnapshots()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "connector_url, http://admin:hunter2@127.0.0.1:1/connectors/shop",
        "connector_authorization, Basic hunter2",
        "database_url, jdbc:postgresql://127.0.0.1:1/shop?user=reader&password=hunter2",
        "database_url, jdbc:postgresql://reader:hunter2@127.0.0.1:1/shop?user=reader",
        "database_password, hunter2"
    })
    void aLiteralCredentialIsRefusedAndNotQuoted(String name, String value) {
        assertThatThrownBy(() -> createCheck(Map.of(name, value)))
                .hasMessageContaining(name)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void aFailedRequestQuotesNoSecret() throws Exception {
        Files.writeString(secretDirectory.resolve("wrong"), "hunter2");
        Files.writeString(secretDirectory.resolve("malformed"), "hunter2\nhunter2");
        assertThatThrownBy(() -> findProblems(Map.of("connector_authorization", "${secret:wrong}")))
                .hasMessageContaining("HTTP status 401")
                .hasMessageNotContaining("connector-secret");
        assertThatThrownBy(() -> findProblems(Map.of("connector_authorization", "${secret:malformed}")))
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
        response = "{\"database.password\": hunter2}".getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> findProblems(Map.of()))
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
    }

    private static String findProblems(Map<String, String> options) {
        return Objects.toString(createCheck(options).inspectSource(TABLE, null).problems(), "");
    }

    private static UpstreamCheck createCheck(Map<String, String> overrides) {
        Map<String, String> options = new HashMap<>(Map.of(
                "brokers", "127.0.0.1:1",
                "topic", "shop.public.orders",
                "format", "debezium",
                "connector_url", "http://127.0.0.1:" + connect.getAddress().getPort() + "/connectors/shop",
                "connector_authorization", "${secret:connect}",
                "database_url", postgres.getJdbcUrl()));
        options.putAll(overrides);
        return new UpstreamCheck(new SourceOptions(options), new ClientSecrets(secretDirectory.toString()));
    }

    private static void setSettings(String override) throws IOException {
        Properties settings = new Properties();
        settings.load(new StringReader(SETTINGS + override));
        response = new ObjectMapper().writeValueAsBytes(settings);
    }

    private static void executeSql(String sql) throws SQLException {
        try (Connection connection = postgres.connect()) {
            connection.createStatement().execute(sql);
        }
    }
}
