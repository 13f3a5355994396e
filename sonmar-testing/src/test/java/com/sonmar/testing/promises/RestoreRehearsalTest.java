package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Follows the rehearsal of docs/operations.md, and then restores the live cluster, once by mistake without its disks. */
class RestoreRehearsalTest {
    private static final String COUNTS_QUERY = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM clicks)";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void rehearsalAndMistakenRestoreDestroyNothing() throws Exception {
        try (TestCluster live = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("tiering.interval", "1h")
                .putSetting("tiering.expiry-interval", "1s")
                .putSetting("tiering.offload-interval", "1h"))) {
            Path bucket = live.getProcesses()
                    .getNode("object-store-1")
                    .dataDirectory()
                    .resolve("objects-v1/sonmar");
            live.execute("CREATE TABLE orders (id int)", "CREATE TABLE clicks (id int)");
            insertRows(live, "orders", true);
            // The archive lacks these rows, and has later ones of the other table.
            insertRows(live, "orders", false);
            insertRows(live, "clicks", true);
            live.execute("CALL sonmar.expire('clicks')");
            List<Path> inheritedFiles = listDataFiles(bucket);

            List<String> rehearsalPrefixes = rehearseRestore(live, bucket);
            assertThat(inheritedFiles).isNotEmpty().allMatch(Files::exists);
            live.execute("CALL sonmar.backup()");
            insertRows(live, "orders", false);

            RestoreSteps steps = new RestoreSteps(live);
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("choose one with --log-id");
            steps.replaceMetadata("log-1", "log-2", "log-3");
            assertThat(steps.runRestore())
                    .contains("have run since they were restored from this log", "pass --allow-data-loss");
            steps.replaceMetadata();
            deleteObjects(live, rehearsalPrefixes);
            assertThat(steps.runRestore()).contains("No log node is running", "pass --allow-data-loss");
            String mistakenReport = steps.runRestore("--allow-data-loss");
            assertThat(mistakenReport).contains("Restored 2 tables");

            steps.replaceMetadata("log-1", "log-2", "log-3");
            String report = steps.runRestore();
            assertThat(report).contains("No acknowledged write is lost");
            // The tokens of the mistaken restore name none of the new log's versions.
            assertThat(readBackupVersion(bucket, report) - readBackupVersion(bucket, mistakenReport))
                    .isGreaterThanOrEqualTo(1_000_000);
            live.getProcesses().getNodes().forEach(node -> live.getProcesses().killNode(node.name()));
            LocalCluster.startOwned(live.getDirectory(), new ClusterOptions().putSetting("cut.retention", "1s"));
            assertThat(live.queryRows(COUNTS_QUERY)).containsExactly(List.of("300", "200"));

            assertThat(steps.runReclaim()).contains("also inherits");
            deleteObjects(live, parsePrefixes(mistakenReport));
            live.execute("CALL sonmar.backup()");
            assertThat(steps.runReclaim()).contains("has reclaimed");
            live.execute("CALL sonmar.expire('orders')", "CALL sonmar.expire('clicks')");
            assertThat(inheritedFiles).allMatch(Files::exists);

            live.execute("TRUNCATE orders", "DROP TABLE clicks");
            await().atMost(TIMEOUT).until(() -> inheritedFiles.stream().noneMatch(Files::exists));
        }
    }

    /** Returns the key prefixes under which the rehearsal has written. */
    private static List<String> rehearseRestore(TestCluster live, Path bucket) throws SQLException {
        String endpoint = getEndpoint(live);
        try (TestCluster rehearsal = TestCluster.start(options -> options.putSetting("log.shards", "2")
                .putSetting("object-store.endpoints", endpoint)
                .putSetting("cut.retention", "1s"))) {
            RestoreSteps steps = new RestoreSteps(rehearsal);
            steps.replaceMetadata();
            String report = steps.runRestore("--allow-data-loss");
            assertThat(report).contains("Restored 2 tables");
            // An earlier release takes every key under backups/CLUSTER_ID/ for its own backup.
            assertThat(parsePrefixes(report).getLast()).matches("backups/[^/]+\\.[^/]+");
            insertRows(live, "clicks", true);
            steps.startRemainingNodes();
            assertThat(rehearsal.queryRows(COUNTS_QUERY)).containsExactly(List.of("200", "100"));
            assertThat(steps.runReclaim()).contains("it has run since");

            Path directory = bucket.resolve(parsePrefixes(report).getFirst());
            insertRows(rehearsal, "orders", true);
            assertThat(listDataFiles(directory)).isNotEmpty();
            rehearsal.execute("CALL sonmar.expire('clicks')", "TRUNCATE orders");
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                rehearsal.execute("CALL sonmar.expire('orders')");
                return listDataFiles(directory).isEmpty();
            });
            return parsePrefixes(report);
        }
    }

    private static long readBackupVersion(Path bucket, String report) throws IOException {
        try (Stream<Path> files =
                Files.list(bucket.resolve(parsePrefixes(report).getLast()))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("\\d+-\\d+"))
                    .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('-'))))
                    .max()
                    .orElseThrow();
        }
    }

    private static void insertRows(TestCluster cluster, String table, boolean isTiered) throws SQLException {
        cluster.execute("INSERT INTO " + table + " SELECT generate_series(1, 100)");
        if (isTiered) {
            cluster.execute("CALL sonmar.tier('" + table + "')");
        }
    }

    private static String getEndpoint(TestCluster cluster) {
        return cluster.getProcesses().getNode("object-store-1").getHttpUri("").toString();
    }

    private static void deleteObjects(TestCluster cluster, List<String> prefixes) {
        try (ObjectStore store =
                new ObjectStore(new Settings(Map.of("object-store.endpoints", getEndpoint(cluster))))) {
            prefixes.forEach(prefix -> store.deleteObjects(store.toLocation(prefix + "/"), _ -> true));
        }
    }

    private static List<String> parsePrefixes(String report) {
        Matcher prefixes = Pattern.compile("writes only under s3://sonmar/(\\S+)/ and s3://sonmar/(\\S+)/\\.")
                .matcher(report);
        assertThat(prefixes.find()).as(report).isTrue();
        return List.of(prefixes.group(1), prefixes.group(2));
    }

    /** Repeats a walk during which a tiering node has deleted a file. */
    private static List<Path> listDataFiles(Path directory) {
        return await().atMost(TIMEOUT).ignoreExceptions().until(() -> walkDataFiles(directory), _ -> true);
    }

    private static List<Path> walkDataFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(".parquet")).toList();
        }
    }
}
