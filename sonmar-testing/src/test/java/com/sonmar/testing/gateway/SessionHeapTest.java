package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What sessions retain between their messages does not end a gateway with a small heap. */
class SessionHeapTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.GATEWAY, "-Xmx400m"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Each savepoint retains a value of its own, and an eighth of the heap holds about 6,000. */
    @Test
    void refusesSavepointsThatExceedTheirMemory() throws SQLException {
        String savepoints = IntStream.range(0, 100)
                .mapToObj(index -> "SET LOCAL application_name = '%4000d'; SAVEPOINT s;".formatted(index))
                .collect(Collectors.joining());
        try (SqlClient client = new SqlClient(cluster.openConnection());
                SqlClient otherClient = new SqlClient(cluster.openConnection())) {
            client.execute("BEGIN");
            assertThatThrownBy(() -> {
                        for (int round = 0; round < 100; round++) {
                            client.execute(savepoints);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200")
                    .hasMessageContaining("another savepoint");
            otherClient.execute("BEGIN;" + "SAVEPOINT s;".repeat(8) + "COMMIT");
            client.execute("ROLLBACK TO SAVEPOINT s");
            client.execute("COMMIT");
            otherClient.execute("BEGIN;" + savepoints + "COMMIT");
        }
    }
}
