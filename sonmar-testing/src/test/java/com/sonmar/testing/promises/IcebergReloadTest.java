package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.sonmar.testing.TestCluster;
import org.junit.jupiter.api.Test;

/** An Iceberg reader never sees a table between its creation or TRUNCATE and the load of that transaction. */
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

    private static int readRowCount(TestCluster cluster) throws Exception {
        return loadTable(cluster)
                .at("/metadata/snapshots/0/summary/total-records")
                .asInt();
    }

    private static JsonNode loadTable(TestCluster cluster) throws Exception {
        return new ObjectMapper()
                .readTree(cluster.sendGet(TestCluster.FIRST_GATEWAY, "/iceberg/v1/namespaces/public/tables/prices")
                        .body());
    }
}
