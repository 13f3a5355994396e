package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideLatestRowsTest {
    /** The rows of a {@code LIMIT} must fit in the memory limit. The first execution scans, and later ones ask for a view. */
    @Test
    void refusesLatestRowsThatExceedTheGatewaysHeap() throws SQLException {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                .addJvmOption(Role.GATEWAY, "-Xmx300m")
                .addJvmOption(Role.WORKER, "-Xmx3g")
                .putSetting("tiering.interval", "1h"))) {
            cluster.execute("CREATE TABLE logs (time timestamptz NOT NULL, body text) WITH (time_column = 'time')");
            for (int firstId = 0; firstId < 10_000; firstId += 200) {
                cluster.execute(
                        "INSERT INTO logs SELECT to_timestamp(1e9 + id), repeat(md5(id::text), 1000) FROM generate_series(%d, %d) id"
                                .formatted(firstId, firstId + 199));
            }
            cluster.execute("INSERT INTO logs SELECT to_timestamp(id), '' FROM generate_series(1, 30000) id");

            String query =
                    "SELECT count(*), sum(length(body)) FROM (SELECT * FROM logs ORDER BY time DESC LIMIT %d) latest";
            for (int execution = 0; execution < 2; execution++) {
                assertThatThrownBy(() -> cluster.queryRows(query.formatted(10_000)))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getSQLState()).isEqualTo("53200"));
                assertThat(cluster.queryRows(query.formatted(100))).containsExactly(List.of("100", "3200000"));
            }
        }
    }
}
