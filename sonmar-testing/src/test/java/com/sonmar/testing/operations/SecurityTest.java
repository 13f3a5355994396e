package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ObjectStore;
import com.sonmar.cli.Sonmar;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.NodeLayout;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.Ensemble;
import com.sonmar.testing.SqlClient;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.plugin.AuthenticationPlugin;
import org.postgresql.plugin.AuthenticationRequestType;

/** TLS, passwords and privileges on a cluster from {@code sonmar configure}. Changes are made on one gateway and observed on the other. */
class SecurityTest {
    /** Its combining accent is normalized by clients, and so must be by the server. */
    private static final String PASSWORD = "corre\u0301ct horse";

    private static final String DENIED = "42501";
    private static Path directory;
    private static SecuredCluster cluster;
    private static SqlClient admin;

    @BeforeAll
    static void startCluster() throws Exception {
        directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "")
                .toAbsolutePath();
        cluster = new SecuredCluster(directory);
        cluster.restartNodes(cluster.getNodes());
        admin = cluster.openClient(0, "sonmar", cluster.readAdminPassword());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        try (var _ = cluster;
                var _ = admin) {
            for (NodeLayout node : cluster.getNodes()) {
                assertThat(Files.readString(cluster.getLogFile(node)))
                        .doesNotContain("horse", cluster.readAdminPassword(), "SCRAM-SHA-256$");
            }
        }
    }

    @Test
    void sqlLoginNeedsTlsAndTheCurrentPassword() throws Exception {
        createUser("ann");
        assertLoginFails("28P01", "ann", "incorrect");
        assertLoginFails("28P01", "nobody", PASSWORD);
        assertLoginFails("28P01", "sonmar", PASSWORD);
        assertThat(catchThrowableOfType(
                                SQLException.class,
                                () -> DriverManager.getConnection(
                                        cluster.getJdbcUrl(1).replace("verify-full", "disable"), "ann", PASSWORD))
                        .getMessage())
                .contains("requires TLS");
        try (SqlClient ann = cluster.openClient(1, "ann", PASSWORD)) {
            assertThat(ann.queryRows("SELECT current_user, current_setting('is_superuser')"))
                    .containsExactly(List.of("ann", "off"));
            ann.assertFails(DENIED, "ALTER USER ann SUPERUSER");
            ann.assertFails(DENIED, "CREATE USER other");
            ann.assertFails(DENIED, "SELECT pg_terminate_backend(" + admin.queryValue("SELECT pg_backend_pid()") + ")");
            ann.execute("ALTER USER ann PASSWORD 'another horse'");
            assertLoginFails("28P01", "ann", PASSWORD);

            admin.execute("DROP USER ann");
            admin.execute("CREATE USER ann SUPERUSER");
            ann.assertFails("28000", "SELECT 1");
            ann.assertFails("28000", "ALTER USER ann PASSWORD 'x'");
            assertLoginFails("28P01", "ann", "another horse");
        }
    }

    /** The driver asks for the password once the server has looked up the verifier. */
    public static final class UserReplacingPlugin implements AuthenticationPlugin {
        @Override
        public char[] getPassword(AuthenticationRequestType type) {
            try {
                admin.execute("DROP USER sam");
                admin.execute("CREATE USER sam SUPERUSER PASSWORD 'another horse'");
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
            return PASSWORD.toCharArray();
        }
    }

    @Test
    void sqlLoginFailsIfItsUserIsReplacedDuringTheExchange() throws Exception {
        createUser("sam");
        String url = cluster.getJdbcUrl(0) + "&user=sam&authenticationPluginClassName="
                + UserReplacingPlugin.class.getName();
        assertThatThrownBy(() -> DriverManager.getConnection(url).close())
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("28P01"));
    }

    @Test
    void httpRefusesAReplacedPasswordOnAGatewayThatWasPaused() throws Exception {
        admin.execute("CREATE USER kim PASSWORD 'horse 0'");
        NodeLayout gateway = cluster.getNodes(Role.GATEWAY).getLast();
        HttpRequest.Builder request = SecuredCluster.createRequest(gateway, "/");
        for (int round = 0; round < 10; round++) {
            String credentials = "kim:horse " + round;
            assertThat(sendAs(credentials, request)).isEqualTo(200);
            FutureTask<Integer> status = new FutureTask<>(() -> sendAs(credentials, request));
            cluster.signalNode(gateway, "STOP");
            try {
                admin.execute("ALTER USER kim PASSWORD 'horse " + (round + 1) + "'");
                Thread.startVirtualThread(status);
                // The request and the catalog's notification then reach the gateway together.
                Thread.sleep(100);
            } finally {
                cluster.signalNode(gateway, "CONT");
            }
            assertThat(status.get()).isEqualTo(401);
        }
    }

    @Test
    void psqlVerifiesTheServerAndChangesItsPassword() throws Exception {
        admin.execute("CREATE USER pat PASSWORD 'correct horse'");
        ProcessBuilder builder = new ProcessBuilder(
                "setsid",
                "--wait",
                "psql",
                "-XAt",
                "-c",
                "SELECT current_user",
                "-c",
                "\\password",
                "host=127.0.0.1 port=%d dbname=sonmar user=pat sslmode=verify-full sslrootcert=%s"
                        .formatted(cluster.getNodes(Role.GATEWAY).getFirst().firstPort(), directory.resolve("ca.pem")));
        builder.environment().put("PGPASSWORD", "correct horse");

        // Without a controlling terminal, psql reads the new password from standard input.
        Process psql = builder.redirectErrorStream(true).start();
        try (OutputStream input = psql.getOutputStream()) {
            input.write("new horse\nnew horse\n".getBytes(StandardCharsets.UTF_8));
        }
        String output = new String(psql.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(psql.waitFor()).as(output).isZero();
        assertThat(output.lines()).contains("pat");
        cluster.openClient(1, "pat", "new horse").close();
    }

    @Test
    void eachStatementNeedsItsPrivileges() throws Exception {
        createUser("bob");
        admin.execute("CREATE TABLE wages (id bigint PRIMARY KEY, amount bigint); CREATE TABLE notes (id bigint)");
        admin.execute("GRANT WRITE ON notes TO public");
        admin.execute("CREATE VIEW wage_view AS SELECT amount FROM wages");
        try (SqlClient bob = cluster.openClient(1, "bob", PASSWORD)) {
            bob.execute("INSERT INTO notes VALUES (1)");
            List<String> reads = List.of(
                    "SELECT count(*) FROM wages",
                    "SELECT * FROM wage_view",
                    "SELECT (SELECT max(amount) FROM wages)",
                    "SELECT n FROM generate_series(1, 2) n WHERE n IN (SELECT id FROM wages)",
                    "WITH w AS (SELECT id FROM wages) SELECT * FROM w UNION ALL SELECT 1",
                    "INSERT INTO notes SELECT amount FROM wages");
            List<String> writes = List.of(
                    "UPDATE wages SET amount = 2",
                    "INSERT INTO wages VALUES (1, 1) ON CONFLICT DO NOTHING",
                    "DELETE FROM wages");
            List<String> administration = List.of(
                    "CALL sonmar.tier('wages')",
                    "GRANT READ ON wages TO public",
                    "ALTER TABLE wages ADD COLUMN note text",
                    "COMMENT ON TABLE wages IS 'monthly'",
                    "TRUNCATE wages",
                    "DROP TABLE wages CASCADE");
            for (List<String> statements : List.of(
                    reads,
                    writes,
                    administration,
                    List.of(
                            "COPY wages TO STDOUT",
                            "COPY wages FROM STDIN",
                            "INSERT INTO wages VALUES (1, 1)",
                            "CREATE TABLE mine (id integer)",
                            "CREATE TABLE mine AS SELECT * FROM wages",
                            "CREATE VIEW mine AS SELECT 1",
                            "DROP VIEW wage_view"))) {
                statements.forEach(sql -> bob.assertFails(DENIED, sql));
            }

            admin.execute("GRANT WRITE ON wages TO bob");
            bob.execute("INSERT INTO wages VALUES (1, 1)");
            writes.forEach(sql -> bob.assertFails(DENIED, sql));

            admin.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO bob");
            executeAll(bob, reads);
            executeAll(bob, writes);
            administration.forEach(sql -> bob.assertFails(DENIED, sql));
            assertThat(
                            bob.queryRows(
                                    "SELECT privilege FROM sonmar.grants WHERE user_name = 'bob' AND table_name = 'wages' ORDER BY 1"))
                    .containsExactly(List.of("READ"), List.of("WRITE"));

            admin.execute("GRANT ADMIN ON wages TO bob");
            bob.assertFails(DENIED, "DROP TABLE wages CASCADE");
            admin.execute("DROP VIEW wage_view");
            executeAll(bob, administration);
            admin.execute("CREATE TABLE wages (id bigint)");
            bob.assertFails(DENIED, "SELECT * FROM wages");
            admin.assertFails("0A000", "GRANT INSERT ON wages TO bob");
        }
    }

    @Test
    void neitherACutNorACacheOutlivesARevoke() throws Exception {
        createUser("eve");
        admin.execute("CREATE TABLE sales (amount bigint); INSERT INTO sales VALUES (5)");
        admin.execute("GRANT READ ON sales TO eve");
        try (SqlClient eve = cluster.openClient(1, "eve", PASSWORD);
                PreparedStatement prepared = eve.connection().prepareStatement("SELECT sum(amount) FROM sales")) {
            for (int run = 0; run < 10; run++) {
                prepared.execute();
            }
            String token = eve.queryValue("SHOW sonmar.last_cut");
            admin.execute("REVOKE ALL ON sales FROM eve");
            assertThat(catchThrowableOfType(SQLException.class, prepared::execute)
                            .getSQLState())
                    .isEqualTo(DENIED);
            String rerun = "SELECT /*+ cut('" + token + "') */ sum(amount) FROM sales";
            assertThat(admin.queryValue(rerun)).isEqualTo("5");
            eve.assertFails(DENIED, rerun);
        }
    }

    @Test
    void httpUsesTheSameAccountsAndPrivileges() throws Exception {
        createUser("feed");
        admin.execute("CREATE TABLE clicks (id bigint)");
        NodeLayout gateway = cluster.getNodes(Role.GATEWAY).getLast();
        Map<String, String> bodiesByPath = Map.of(
                "/v1/query",
                "{\"sql\": \"SELECT * FROM clicks\"}",
                "/v1/tables/clicks/events",
                "{\"id\": 1}",
                "/iceberg/v1/namespaces/public/tables/clicks",
                "");
        for (var entry : bodiesByPath.entrySet()) {
            HttpRequest.Builder request = SecuredCluster.createRequest(gateway, entry.getKey())
                    .method(
                            entry.getValue().isEmpty() ? "GET" : "POST",
                            HttpRequest.BodyPublishers.ofString(entry.getValue()));
            assertThat(cluster.sendRequest(request).headers().firstValue("WWW-Authenticate"))
                    .isPresent();
            assertThat(sendAs("feed:" + PASSWORD, request)).isEqualTo(403);
            admin.execute("GRANT READ, WRITE ON clicks TO feed");
            assertThat(sendAs("feed:" + PASSWORD, request)).isEqualTo(200);
            for (String credentials : List.of("feed:incorrect", "feed:", "feed", "sonmar:", "public:")) {
                assertThat(sendAs(credentials, request)).as(credentials).isEqualTo(401);
            }
            admin.execute("REVOKE ALL ON clicks FROM feed");
        }
        admin.execute("ALTER USER feed PASSWORD NULL");
        assertLoginFails("28P01", "feed", PASSWORD);
        assertThat(sendAs("feed:" + PASSWORD, SecuredCluster.createRequest(gateway, "/")))
                .isEqualTo(401);
        assertThat(cluster.sendRequest(SecuredCluster.createRequest(
                                cluster.getNodes(Role.OBJECT_STORE).getFirst(), "/sonmar?list-type=2"))
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void nodePortsAcceptOnlyCertificatesOfTheClustersAuthority(@TempDir Path otherDirectory) throws Exception {
        cluster.writeFiles(otherDirectory);
        SSLContext member = loadContext(directory);
        List<SSLContext> outsiders =
                List.of(ClusterTls.createClientContext(directory.resolve("ca.pem")), loadContext(otherDirectory));
        int checkedPortCount = 0;
        for (NodeLayout node : cluster.getNodes()) {
            for (int offset = 1; offset <= (node.role() == Role.METADATA ? Ensemble.PORTS_PER_SERVER : 1); offset++) {
                int port = node.getHttpPort() + offset;
                try {
                    shakeHands(member, port);
                } catch (ConnectException e) {
                    continue;
                }
                checkedPortCount++;
                outsiders.forEach(outsider -> assertThatThrownBy(() -> shakeHands(outsider, port))
                        .as("port %d of %s", port, node)
                        .isInstanceOf(IOException.class));
            }
        }
        // Each metadata node adds a client and an election port; only the leader listens on its quorum port.
        assertThat(checkedPortCount).isEqualTo(cluster.getNodes().size() + 3 * 2 + 1);
    }

    @Test
    void objectStoreRequestsShareAConnectionWithAClientCertificate() throws Exception {
        Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
        HttpsServer server = HttpsServer.create(new InetSocketAddress(SecuredCluster.HOST, 0), 0, "/", exchange -> {
            try (exchange) {
                clientAddresses.add(exchange.getRemoteAddress());
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.setHttpsConfigurator(new HttpsConfigurator(loadContext(directory)) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setNeedClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        server.start();
        Map<String, String> settings = new HashMap<>(createKeySettings(directory));
        settings.put(
                "object-store.endpoints",
                "https://" + SecuredCluster.HOST + ":" + server.getAddress().getPort());
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            List.of("a", "b", "c").forEach(key -> store.write(store.toLocation(key), new byte[1]));
        } finally {
            server.stop(0);
        }
        assertThat(clientAddresses).hasSize(1);
    }

    @Test
    void promisesHoldAfterNodesRestartWithReissuedKeys() throws Exception {
        cluster.writeFiles(directory);
        cluster.restartNodes(List.of(
                cluster.getNodes(Role.METADATA).getLast(),
                cluster.getNodes(Role.LOG).getFirst()));
        String gateways = cluster.getNodes(Role.GATEWAY).stream()
                .map(node -> node.formatAddress(node.firstPort()) + ":" + node.getHttpPort())
                .collect(Collectors.joining(","));
        StringWriter output = new StringWriter();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        "bench",
                        "chaos",
                        "--gateways=" + gateways,
                        "--credentials=" + directory,
                        "--duration=5s",
                        "--rate=20");
        assertThat(exitStatus).as(output.toString()).isZero();
    }

    private static void createUser(String name) throws SQLException {
        admin.execute("CREATE USER " + name + " PASSWORD '" + PASSWORD + "'");
    }

    private static void executeAll(SqlClient client, List<String> statements) throws SQLException {
        for (String sql : statements) {
            client.execute(sql);
        }
    }

    @Test
    void cancelsHttpsQueryWhoseClientHasTimedOut() throws Exception {
        HttpRequest.Builder request = SecuredCluster.createRequest(
                        cluster.getNodes(Role.GATEWAY).getFirst(), "/v1/query")
                .timeout(Duration.ofSeconds(2))
                .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"SELECT pg_sleep(600)\"}"));
        assertThatThrownBy(() -> sendAs("sonmar:" + cluster.readAdminPassword(), request))
                .isInstanceOf(HttpTimeoutException.class);
        await().atMost(Duration.ofSeconds(30))
                .until(() -> admin.queryRows("SELECT 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'")
                        .isEmpty());
    }

    private static void assertLoginFails(String expectedState, String user, String password) {
        assertThat(catchThrowableOfType(SQLException.class, () -> cluster.openClient(1, user, password))
                        .getSQLState())
                .isEqualTo(expectedState);
    }

    private static int sendAs(String credentials, HttpRequest.Builder request) throws Exception {
        return cluster.sendRequest(request.copy()
                        .header(
                                "Authorization",
                                "Basic "
                                        + Base64.getEncoder()
                                                .encodeToString(credentials.getBytes(StandardCharsets.UTF_8))))
                .statusCode();
    }

    /** Returns a context that trusts this cluster and presents the host key in {@code keyDirectory}. */
    private static SSLContext loadContext(Path keyDirectory) {
        return ClusterTls.load(new Settings(createKeySettings(keyDirectory)))
                .orElseThrow()
                .getContext();
    }

    private static Map<String, String> createKeySettings(Path keyDirectory) {
        return Map.of(
                "security.key-store",
                keyDirectory.resolve(SecuredCluster.HOST).resolve("host.p12").toString(),
                "security.ca-file",
                directory.resolve("ca.pem").toString());
    }

    /** In TLS 1.2, unlike 1.3, a client's handshake ends only after the server has accepted its certificate. */
    private static void shakeHands(SSLContext context, int port) throws IOException {
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(SecuredCluster.HOST, port)) {
            socket.setSoTimeout(60_000);
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            socket.startHandshake();
        }
    }
}
