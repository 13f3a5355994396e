package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongFilterValueTest {
    /** Together the values exceed the worker's heap. */
    @Test
    void workerDoesNotRetainTheValuesOfEarlierFilters() throws SQLException {
        String prefix = "x".repeat(2_000_000);
        try (TestCluster cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.WORKER, "-Xmx300m"))) {
            cluster.execute("CREATE TABLE notes (body text)", "INSERT INTO notes VALUES ('" + prefix + "7')");
            for (int index = 0; index < 150; index++) {
                assertThat(cluster.queryRows("SELECT count(*) FROM notes WHERE body = '" + prefix + index + "'"))
                        .containsExactly(List.of(index == 7 ? "1" : "0"));
            }
        }
    }
}
