package com.sonmar.cli;

import com.google.common.io.Resources;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.settings.Settings;
import com.sonmar.node.Node;
import com.sonmar.node.NodeSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Runs all nodes of a cluster and a small workload in one JVM, which thereby loads the classes that are archived. */
final class TrainingRun {
    /** The first round reads only the log, and the second also the archive. */
    private static final int ROUND_COUNT = 2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private TrainingRun() {}

    /** The first of {@code configFiles} is a gateway's. */
    static void main(String[] configFiles) throws IOException, InterruptedException, SQLException {
        NodeCommand.startInputWatch();
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Sonmar.createCommandLine().parseArgs("node", "--config", configFiles[0]);
        List<Node> nodes = Stream.of(configFiles)
                .map(file -> NodeCommand.readSettings(Path.of(file)))
                .gather(Gatherers.mapConcurrent(
                        configFiles.length, settings -> Node.start(settings, NodeAssembly::startRole)))
                .toList();
        while (!nodes.stream().allMatch(Node::isReady)) {
            Futures.sleep(POLL_INTERVAL);
        }
        runWorkload(nodes.getFirst().getContext().settings());
        Runtime.getRuntime().halt(0);
    }

    private static void runWorkload(Settings gateway) throws IOException, InterruptedException, SQLException {
        String host = gateway.get(NodeSettings.HOST);
        URI baseUri = URI.create("http://" + host + ":" + gateway.get(NodeSettings.HTTP_PORT));
        String jdbcUrl = "jdbc:postgresql://" + host + ":" + gateway.get(NodeSettings.SQL_PORT) + "/sonmar?user=sonmar";
        List<String> script =
                Resources.readLines(Resources.getResource(TrainingRun.class, "training.sql"), StandardCharsets.UTF_8);
        try (HttpClient client = HttpClient.newHttpClient();
                Connection connection = DriverManager.getConnection(jdbcUrl);
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE events (id bigint, event_time timestamptz NOT NULL, store_id integer, kind text, amount numeric(12, 2))
                      WITH (time_column = 'event_time', buckets = 2);
                    CREATE TABLE stores (id integer PRIMARY KEY, region text) WITH (buckets = 2)""");
            for (int round = 0; round < ROUND_COUNT; round++) {
                postJson(
                        client,
                        baseUri.resolve("/v1/tables/events/events"),
                        "{\"id\": 0, \"event_time\": \"2026-01-01T00:00:00Z\"}");
                postJson(client, baseUri.resolve("/v1/query"), "{\"sql\": \"SELECT * FROM events\"}");
                for (String sql : script) {
                    statement.execute(sql);
                }
            }
            statement.execute("ALTER TABLE stores ADD COLUMN name text; TRUNCATE stores; DROP TABLE stores");
        }
    }

    private static void postJson(HttpClient client, URI uri, String body) throws IOException, InterruptedException {
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(uri)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException("POST " + uri + " returned " + response.statusCode() + ": " + response.body());
        }
    }
}
