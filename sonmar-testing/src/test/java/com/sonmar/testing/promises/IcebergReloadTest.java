package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.testing.TestCluster;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** An Iceberg reader sees only rows that a table had at some cut, so none between a TRUNCATE and the load of that transaction. */
class IcebergReloadTest {
    @Test
    void catalogWaitsForTheFirstRoundWithRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                options -> options.putSetting("log.shards", "2").putSetting("tiering.interval", "1h"))) {
            cluster.execute("CREATE TABLE prices AS SELECT generate_series(1, 100) AS id");
            assertThat(readRowCount(cluster)).isEqualTo(100);

            cluster.execute("BEGIN; TRUNCATE prices; INSERT INTO prices SELECT generate_series(1, 30); COMMIT");
            assertThat(readRowCount(cluster)).isEqualTo(30);

            cluster.execute("BEGIN; DELETE FROM prices; INSERT INTO prices SELECT generate_series(1, 40); COMMIT");
            assertThat(readRowCount(cluster)).isEqualTo(40);

            cluster.execute(
                    "CALL sonmar.pause_tiering('prices')",
                    "BEGIN; TRUNCATE prices; INSERT INTO prices VALUES (1); COMMIT");
            assertThat(loadTable(cluster).at("/error/message").asText()).contains("resume_tiering");

            cluster.execute("TRUNCATE prices");
            assertThat(loadTable(cluster).at("/metadata/snapshots"))
                    .isInstanceOf(ArrayNode.class)
                    .isEmpty();
        }
    }

    @Test
    void erasureFollowsTheRowsBeforeIt() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                options -> options.putSetting("log.shards", "2").putSetting("tiering.interval", "1h"))) {
            cluster.execute(
                    "CREATE TABLE prices AS SELECT generate_series(1, 100) AS id", "CALL sonmar.tier('prices')");
            cluster.execute(
                    "INSERT INTO prices SELECT generate_series(101, 130)", "DELETE FROM prices WHERE id <= 100");
            assertThat(readRowCount(cluster)).isEqualTo(30);

            // The snapshot is at a cut now, so later rows need no round.
            cluster.execute("CALL sonmar.pause_tiering('prices')", "INSERT INTO prices VALUES (0)");
            assertThat(readRowCount(cluster)).isEqualTo(30);
            cluster.execute("DELETE FROM prices WHERE id = 101");
            assertThat(loadTable(cluster).at("/error/message").asText()).contains("resume_tiering");
            cluster.execute("CALL sonmar.resume_tiering('prices')");

            for (int updateCount = 0; updateCount < 3; updateCount++) {
                cluster.execute("UPDATE prices SET id = id + 1");
                assertThat(TaskGroup.mapConcurrently(
                                Collections.nCopies(32, cluster), 8, IcebergReloadTest::readRowCount))
                        .containsOnly(30);
            }

            cluster.execute("CREATE SCHEMA sales", "CREATE TABLE sales.orders (id int)");
            assertThat(cluster.sendGet(TestCluster.FIRST_GATEWAY, "/iceberg/v1/namespaces/public/tables/sales.orders")
                            .statusCode())
                    .isEqualTo(404);
        }
    }

    private static int readRowCount(TestCluster cluster) {
        return loadTable(cluster)
                .at("/metadata/snapshots/0/summary/total-records")
                .asInt();
    }

    private static JsonNode loadTable(TestCluster cluster) {
        return assertDoesNotThrow(() -> new ObjectMapper()
                .readTree(cluster.sendGet(TestCluster.FIRST_GATEWAY, "/iceberg/v1/namespaces/public/tables/prices")
                        .body()));
    }
}
