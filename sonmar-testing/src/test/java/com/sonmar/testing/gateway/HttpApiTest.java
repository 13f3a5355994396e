package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code /v1/query} and {@code /v1/tables/{table}/events}. */
class HttpApiTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String GATEWAY = TestCluster.FIRST_GATEWAY;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.putSetting("gateway.max-message-size", "1MiB")
                .putSetting("gateway.max-http-result-size", "1MiB"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void returnsIngestedRowsAsJsonAndRereadsCut() throws Exception {
        assertThat(sendQuery(Map.of(
                                "sql",
                                "CREATE TABLE typed (id bigint PRIMARY KEY, time timestamptz, amount numeric(12,2),"
                                        + " paid boolean, ratio double precision, details jsonb, note text)"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(sendEvents("typed", """
                {"id": 1, "time": "2024-01-01T09:00:00.5+09:00", "amount": 1.5, "paid": true, "ratio": 0.25, "details": {"a": [1]}}
                """).body()).isEqualTo("{\"rows\":1}");
        JsonNode result =
                MAPPER.readTree(sendQuery(Map.of("sql", "SELECT * FROM typed")).body());
        assertThat(result.get("columns").get(1).asText()).isEqualTo("time");
        assertThat(result.get("rows"))
                .hasToString("[[1,\"2024-01-01T00:00:00.500Z\",\"1.50\",true,0.25,{\"a\":[1]},null]]");

        assertThat(sendEvents("typed", "{\"_op\": \"delete\", \"id\": 1}").statusCode())
                .isEqualTo(200);
        assertThat(cluster.queryRows("SELECT * FROM typed")).isEmpty();
        assertThat(MAPPER.readTree(sendQuery(Map.of(
                                "sql",
                                "SELECT * FROM typed",
                                "cut",
                                result.get("cut").asText()))
                        .body()))
                .isEqualTo(result);
        assertThat(cluster.sendGet(GATEWAY, "/metrics").body())
                .contains(
                        "sonmar_query_duration",
                        "sonmar_write_rows",
                        "sonmar_refresh_stage_seconds_bucket{stage=\"cut\"");
    }

    @Test
    void storesJsonArraysAndReturnsWrittenRows() throws Exception {
        cluster.execute("CREATE TABLE lists (tags text[], days date[], span interval, clock time, exact numeric)");
        assertThat(sendEvents("lists", """
                {"tags": ["a,\\"b\\\\", null, "NULL"], "days": ["2024-02-29"], "span": "P1DT2H", "clock": "12:00:01", "exact": 1.50}""").statusCode()).isEqualTo(200);
        for (String row : List.of("{\"tags\": [[\"a\"]]}", "{\"tags\": [1]}", "{\"days\": [\"03/04/2024\"]}")) {
            assertError(sendEvents("lists", row), 400, "22P02");
        }

        assertThat(MAPPER.readTree(sendQuery(Map.of("sql", "DELETE FROM lists RETURNING *"))
                                .body())
                        .get("rows"))
                .hasToString(
                        "[[[\"a,\\\"b\\\\\",null,\"NULL\"],[\"2024-02-29\"],\"1 day 02:00:00\",\"12:00:01\",\"1.50\"]]");
        assertThat(cluster.queryRows("TABLE lists")).isEmpty();
    }

    @Test
    void writesNothingForClientErrorsAndRetries() throws Exception {
        cluster.execute("CREATE TABLE checked (id integer NOT NULL)");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendEvents("checked", "{\"id\": 1}", "Idempotency-Key", "k")
                            .statusCode())
                    .isEqualTo(200);
        }
        assertError(sendEvents("checked", "{\"id\": 2}", "Idempotency-Key", "k"), 400, "22023");
        assertError(
                sendEvents("checked", "{\"id\": 2}\n{\"id\": null}\n" + "{\"id\": 3}\n".repeat(500_000)), 400, "23502");
        assertError(sendEvents("checked", "{\"id\": 2}", "Content-Type", "image/png"), 415, "0A000");
        assertError(sendEvents("checked", "{\"id\": 2}", "Origin", "http://other.example"), 403, "28000");
        assertError(sendEvents("missing", "{\"id\": 2}"), 404, "42P01");
        assertThat(cluster.queryRows("SELECT id FROM checked")).containsExactly(List.of("1"));
    }

    @Test
    void storesACompressedBodyWholeOrNotAtAll() throws Exception {
        cluster.execute("CREATE TABLE compressed (id integer)");
        String path = "/v1/tables/compressed/events";
        String rows = "{\"id\": 1}\n".repeat(300_000);
        byte[] member = compressText(rows);
        byte[] body = Bytes.concat(member, member);
        String[] headers = {"Content-Encoding", "gzip", "Idempotency-Key", "k"};

        for (int length : List.of(5, member.length / 2, member.length + 1, member.length + 5, body.length - 1)) {
            assertError(cluster.sendPost(GATEWAY, path, Arrays.copyOf(body, length), headers), 400, "22P03");
        }
        byte[] damagedBody = body.clone();
        damagedBody[member.length]++;
        assertError(cluster.sendPost(GATEWAY, path, damagedBody, headers), 400, "22P03");
        assertError(cluster.sendPost(GATEWAY, path, rows, headers), 400, "22P03");
        assertError(cluster.sendPost(GATEWAY, path, body, "Content-Encoding", "br"), 415, "0A000");

        assertThat(cluster.sendPost(GATEWAY, path, body, headers).body()).isEqualTo("{\"rows\":600000}");
        assertThat(sendEvents("compressed", rows + rows, "Idempotency-Key", "k").body())
                .isEqualTo("{\"rows\":600000,\"duplicate\":true}");
        assertThat(cluster.queryRows("SELECT sum(id) FROM compressed")).containsExactly(List.of("600000"));
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream encoder = new GZIPOutputStream(output)) {
            encoder.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return output.toByteArray();
    }

    @Test
    void refusesBadQueryRequests() throws Exception {
        assertError(cluster.sendPost(GATEWAY, "/v1/query", "{\"sql\": "), 400, "22P02");
        assertError(cluster.sendPost(GATEWAY, "/v1/query", ""), 400, "22023");
        assertError(sendQuery(Map.of("sql", "SELECT 1", "cutt", "x")), 400, "22023");
        assertError(sendQuery(Map.of("sql", "SELECT 1", "cut", "x")), 400, "22023");
        assertError(sendQuery(Map.of("sql", "SELECT 1; SELECT 2")), 400, "42601");
        assertError(
                sendQuery(Map.of("sql", "SELECT 1 / (20000 - n) FROM generate_series(1, 20000) AS n")), 400, "22012");
        assertError(sendQuery(Map.of("sql", "SELECT * FROM generate_series(1, 1000000)")), 400, "54000");
        assertError(sendQuery(Map.of("sql", " ".repeat(2 << 20))), 413, "54000");
        assertError(cluster.sendGet(GATEWAY, "/v1/query"), 405, "08P01");
        assertError(cluster.sendGet(GATEWAY, "/v2"), 404, "42704");
        assertThat(cluster.sendGet(GATEWAY, "/").body()).contains("<title>Sonmar</title>");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "START TRANSACTION READ ONLY",
                "COMMIT",
                "ROLLBACK",
                "SAVEPOINT s",
                "RELEASE s",
                "ROLLBACK TO s",
                "SET TimeZone = 'Asia/Tokyo'",
                "SET LOCAL sonmar.cache = off",
                "SET sonmar.idempotency_key = 'k'",
                "SET TRANSACTION READ ONLY",
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
                "SELECT set_config('TimeZone', 'Asia/Tokyo', false)",
                "RESET TimeZone",
                "RESET ALL",
                "DISCARD ALL",
                "PREPARE p AS SELECT 1",
                "EXECUTE p",
                "DEALLOCATE ALL",
                "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
                "FETCH c",
                "CLOSE ALL",
                "SHOW sonmar.last_cut"
            })
    void refusesStatementThatNeedsSession(String sql) throws Exception {
        assertError(sendQuery(Map.of("sql", sql)), 400, "0A000");
    }

    @Test
    void refusesCutForStatementThatIsNotQuery() throws Exception {
        cluster.execute("CREATE TABLE kept (id integer PRIMARY KEY)");
        String token = MAPPER.readTree(sendQuery(Map.of("sql", "TABLE kept")).body())
                .get("cut")
                .asText();
        cluster.execute("INSERT INTO kept VALUES (1)");
        for (String sql : List.of("DELETE FROM kept", "INSERT INTO kept VALUES (2)", "TRUNCATE kept")) {
            assertError(sendQuery(Map.of("sql", sql, "cut", token)), 400, "0A000");
        }
        assertThat(cluster.queryRows("TABLE kept")).containsExactly(List.of("1"));
        for (String sql : List.of("SHOW TimeZone", "SHOW ALL", "ANALYZE", "TRUNCATE kept")) {
            assertThat(sendQuery(Map.of("sql", sql)).statusCode()).as(sql).isEqualTo(200);
        }
        assertThat(cluster.queryRows("TABLE kept")).isEmpty();
    }

    @Test
    void runsOneSendOfDdlOrCallOnce() throws Exception {
        cluster.execute("CREATE TABLE resent (id integer)");
        String[] header = {"Idempotency-Key", "sonmar-unique:send"};
        for (String sql : List.of(
                "TRUNCATE resent",
                "CALL sonmar.save_cut('resent', sonmar.current_cut())",
                "CREATE TABLE resent_copy AS TABLE resent")) {
            JsonNode first =
                    MAPPER.readTree(sendQuery(Map.of("sql", sql), header).body());
            cluster.execute("INSERT INTO resent VALUES (1)");
            JsonNode second =
                    MAPPER.readTree(sendQuery(Map.of("sql", sql), header).body());

            assertThat(first.has("duplicate")).as(sql).isFalse();
            assertThat(second.path("duplicate").asBoolean())
                    .as(second.toString())
                    .isTrue();
            assertThat(second.get("tag")).isEqualTo(first.get("tag"));
        }
        assertThat(cluster.queryRows("TABLE resent")).hasSize(3);

        cluster.execute("CREATE VIEW resent_view AS SELECT 1 AS id");
        String skipped = sendQuery(Map.of("sql", "CREATE TABLE IF NOT EXISTS resent_view AS SELECT 2 AS id"), header)
                .body();
        assertThat(MAPPER.readTree(skipped).path("tag").asText()).as(skipped).isEqualTo("CREATE TABLE AS");

        assertError(sendQuery(Map.of("sql", "DROP TABLE resent_later"), header), 400, "42P01");
        cluster.execute("CREATE TABLE resent_later (id integer)");
        assertError(sendQuery(Map.of("sql", "DROP TABLE resent_later"), header), 503, "40003");
        assertThat(cluster.queryRows("TABLE resent_later")).isEmpty();
    }

    @Test
    void appliesTheSettingsOfTheRole() throws Exception {
        cluster.execute(
                "CREATE TABLE guarded (time timestamptz)",
                "CREATE USER ann",
                "GRANT WRITE ON guarded TO ann",
                "ALTER ROLE ann SET TimeZone = 'Asia/Tokyo'");
        String[] header = {
            "Authorization", "Basic " + BaseEncoding.base64().encode("ann:".getBytes(StandardCharsets.UTF_8))
        };
        String row = "{\"time\": \"2024-01-01 09:00\"}\n";
        assertThat(sendEvents("guarded", row, header).statusCode()).isEqualTo(200);

        cluster.execute("ALTER ROLE ann SET default_transaction_read_only = on");
        assertError(sendEvents("guarded", row, header), 400, "25006");

        cluster.execute("ALTER ROLE ann RESET ALL", "ALTER ROLE ann SET statement_timeout = 1");
        assertError(sendEvents("guarded", row.repeat(1_000_000), header), 503, "57014");
        String slowQuery =
                "SELECT count(*) FROM generate_series(1, 20000) a, generate_series(1, 20000) b WHERE (a + b) % 7 = 1";
        assertError(sendQuery(Map.of("sql", slowQuery), header), 503, "57014");

        assertThat(cluster.queryRows("SELECT time = '2024-01-01 00:00Z' FROM guarded"))
                .containsExactly(List.of("t"));
    }

    @Test
    void everyNodeRefusesOtherOriginsAndHosts() throws Exception {
        for (NodeStatus node : cluster.getProcesses().getNodes()) {
            for (String path : List.of("/", "/metrics", "/sonmar?list-type=2")) {
                assertThat(readStatusLine(node, path, "Host: other.example")).contains(" 403 ");
                assertThat(readStatusLine(node, path, "Host: localhost\r\nOrigin: http://other.example"))
                        .contains(" 403 ");
                assertThat(readStatusLine(node, path, "Host: localhost")).doesNotContain(" 403 ");
            }
        }
    }

    /** The JDK's HTTP client does not let a caller set the Host header. */
    private static String readStatusLine(NodeStatus node, String path, String headers) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.httpPort())) {
            socket.getOutputStream()
                    .write(("GET " + path + " HTTP/1.1\r\n" + headers + "\r\n\r\n")
                            .getBytes(StandardCharsets.US_ASCII));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
                    .readLine();
        }
    }

    @Test
    void icebergCatalogListsOnlyWhatExists() throws Exception {
        assertThat(cluster.sendGet(GATEWAY, "/iceberg/v1/namespaces").body())
                .isEqualTo("{\"namespaces\":[[\"public\"]]}");
        assertThat(cluster.sendGet(GATEWAY, "/iceberg/v1/namespaces?parent=public")
                        .body())
                .isEqualTo("{\"namespaces\":[]}");
        assertThat(cluster.sendGet(GATEWAY, "/iceberg/v1/namespaces?parent=missing")
                        .body())
                .contains("NoSuchNamespaceException");

        String tablesPath = "/iceberg/v1/namespaces/public/tables";
        String committedTables = cluster.sendGet(GATEWAY, tablesPath).body();
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("BEGIN");
            client.execute("CREATE TABLE pending (id bigint)");
            assertThat(cluster.sendGet(GATEWAY, tablesPath).body()).isEqualTo(committedTables);
            client.execute("COMMIT");
        }
        assertThat(cluster.sendGet(GATEWAY, tablesPath).body()).contains("\"pending\"");
    }

    private static HttpResponse<String> sendQuery(Map<String, String> request, String... headers) throws Exception {
        return cluster.sendPost(GATEWAY, "/v1/query", MAPPER.writeValueAsString(request), headers);
    }

    private static HttpResponse<String> sendEvents(String table, String body, String... headers) throws Exception {
        return cluster.sendPost(GATEWAY, "/v1/tables/" + table + "/events", body, headers);
    }

    private static void assertError(HttpResponse<String> response, int expectedStatus, String expectedCode)
            throws IOException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        assertThat(MAPPER.readTree(response.body()).at("/error/code").asText())
                .as(response.body())
                .isEqualTo(expectedCode);
    }
}
