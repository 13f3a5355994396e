package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.net.PortRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on SeaweedFS, whose tables PyIceberg reads through the REST catalog. */
@OutsidePrograms.Required
class OpenArchiveTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String ACCESS_KEY = "archive";
    private static final String SECRET_KEY = "archive-secret";
    /** The columns in the text forms that Python prints. The last is _sonmar_import_id. */
    private static final String ORDERS_QUERY =
            "SELECT id, created_at::text || ':00', status, total, _bucket, _offset, 'null' FROM \"order lines\" ORDER BY id";

    @TempDir
    Path directory;

    @Test
    void pyIcebergReadsExactlyTheRowsAtTheSnapshotsOffsets() throws Exception {
        try (PortRange ports = PortRange.reserve();
                var _ = startSeaweed(ports.getBasePort());
                TestCluster cluster = startCluster(ports.getBasePort());
                SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute(
                    "CREATE TABLE \"order lines\" (id bigint PRIMARY KEY, created_at timestamptz, status text, total numeric(12,2)) WITH (buckets = 4, time_column = 'created_at')");
            assertThat(readWithPyIceberg(cluster)).isEqualTo(MAPPER.readTree("""
                    {"namespaces": [["public"]], "tables": ["order lines"], "missing_table_exists": false,
                     "is_drop_refused": true, "snapshot_id": null, "position_delete_count": null, "rows": []}"""));

            client.execute(
                    "INSERT INTO \"order lines\" SELECT n, timestamptz '2024-01-01 00:00Z' + n * interval '1 minute', 'placed', n * 1.25 FROM generate_series(1, 3000) AS n");
            client.execute("CALL sonmar.tier('order lines')");
            client.execute(
                    "UPDATE \"order lines\" SET status = 'refunded', created_at = created_at + interval '1 day' WHERE id % 50 = 0");
            client.execute("DELETE FROM \"order lines\" WHERE id % 30 = 0");
            client.execute("CALL sonmar.tier('order lines')");
            client.execute("CALL sonmar.pause_tiering('order lines')");
            List<List<String>> expectedRows = client.queryRows(ORDERS_QUERY);
            assertThat(expectedRows).hasSize(2900);
            String snapshotId = client.queryValue("SELECT snapshot_id FROM sonmar.tiering WHERE tail_rows = 0");

            client.execute("DELETE FROM \"order lines\" WHERE id < 500");
            client.execute("INSERT INTO \"order lines\" VALUES (5000, '2024-02-01', 'placed', 1)");
            JsonNode result = readWithPyIceberg(cluster);
            assertThat(result.get("snapshot_id").asText()).isEqualTo(snapshotId);
            assertThat(result.get("position_delete_count").asLong()).isPositive();
            assertThat(getRows(result)).isEqualTo(expectedRows);

            client.execute("CALL sonmar.resume_tiering('order lines')");
            for (String procedure : List.of("tier", "compact", "expire")) {
                client.execute("CALL sonmar." + procedure + "('order lines')");
            }
            assertThat(getRows(readWithPyIceberg(cluster))).hasSize(2418).isEqualTo(client.queryRows(ORDERS_QUERY));
        }
    }

    /** Serves S3 on {@code basePort}, and the server's other interfaces on the ports after it. */
    private OutsidePrograms.Run startSeaweed(int basePort) throws IOException {
        Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "sonmar", "actions": ["Admin", "Read", "Write", "List"],
                                 "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}""".formatted(ACCESS_KEY, SECRET_KEY));
        List<String> arguments = new ArrayList<>(List.of(
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=100MiB",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
        int port = basePort;
        for (String service : List.of("s3", "master", "volume", "filer")) {
            arguments.add("-" + service + ".port=" + port++);
            arguments.add("-" + service + ".port.grpc=" + port++);
        }
        return OutsidePrograms.startProgram(directory, "weed", arguments.toArray(String[]::new));
    }

    private static TestCluster startCluster(int s3Port) {
        Map<String, String> settings = Map.of(
                "object-store.endpoints",
                "http://127.0.0.1:" + s3Port,
                "object-store.access-key",
                ACCESS_KEY,
                "object-store.secret-key",
                SECRET_KEY,
                "tiering.interval",
                "1h");
        // SeaweedFS creates a bucket at an administrator's first write.
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .untilAsserted(() -> store.write(store.toLocation("probe"), new byte[1]));
        }
        return TestCluster.start(options -> settings.forEach(options.setNodeCount(Role.OBJECT_STORE, 0)::putSetting));
    }

    private JsonNode readWithPyIceberg(TestCluster cluster) throws Exception {
        String script = Resources.toString(
                Resources.getResource(OpenArchiveTest.class, "read_iceberg_table.py"), StandardCharsets.UTF_8);
        URI catalog = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getHttpUri("/iceberg");
        try (var python = OutsidePrograms.startProgram(
                directory, "python", "-c", script, catalog.toString(), "order lines", ACCESS_KEY, SECRET_KEY)) {
            return MAPPER.readTree(python.waitForOutput().lines().toList().getLast());
        }
    }

    private static List<List<String>> getRows(JsonNode result) {
        return result.get("rows")
                .valueStream()
                .map(row -> row.valueStream().map(JsonNode::asText).toList())
                .toList();
    }
}
