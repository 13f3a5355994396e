package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryReplayTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String PANEL = "SELECT count(*) FROM visits WHERE id > ";

    @Test
    void restartedGatewayReplaysOnlyQueriesWithoutSideEffects() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            cluster.execute("CREATE TABLE visits (id integer)", "INSERT INTO visits VALUES (1), (2)");
            Path file = cluster.getProcesses()
                    .getNode(TestCluster.FIRST_GATEWAY)
                    .dataDirectory()
                    .resolve("recent-queries");
            // An overloaded machine may not begin a replayed query before the replay's timeout.
            await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
                runQueries(cluster);
                assertThat(file).content(StandardCharsets.ISO_8859_1).contains(PANEL, "max(id)");
                Path link = file.resolveSibling("saved-queries");
                Files.deleteIfExists(link);
                Files.createLink(link, file);
                cluster.restartNode(TestCluster.FIRST_GATEWAY);
                assertThat(cluster.queryRows(
                                "SELECT query FROM sonmar.query_statistics WHERE query LIKE '%FROM vis' || 'its%'"))
                        .containsExactly(List.of(PANEL + "$1"));
                assertThat(Files.getAttribute(link, "unix:nlink"))
                        .as("links to the replayed file, which a start after a crash must not find")
                        .isEqualTo(1);
            });

            cluster.getProcesses().killNode(TestCluster.FIRST_GATEWAY);
            Files.writeString(file, "corrupt");
            cluster.getProcesses().startNode(TestCluster.FIRST_GATEWAY);
            cluster.getProcesses().waitUntilReady();
            assertThat(cluster.queryRows(PANEL + 0)).containsExactly(List.of("2"));
        }
    }

    private static void runQueries(TestCluster cluster) throws Exception {
        try (Connection connection = cluster.openConnection();
                PreparedStatement statement = connection.prepareStatement(PANEL + "?")) {
            statement.setInt(1, 1);
            statement.executeQuery().close();
        }
        cluster.execute(
                "SELECT set_config('application_name', 'replayed', false) FROM visits",
                "BEGIN",
                "DECLARE latest CURSOR FOR SELECT max(id) FROM visits",
                "FETCH latest",
                "COMMIT");
    }
}
