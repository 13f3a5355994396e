package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that plain SQL shows. Only the last assertion of a test may fail. */
class OpenSqlBugTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @ExpectedToFail(value = "a late retry sends the same requests", withExceptions = AssertionError.class)
    void repeatedTruncateAndLoadInSeparateSessionsKeepTheRows() throws SQLException {
        cluster.execute("CREATE TABLE rates (id int)");
        for (int attempt = 0; attempt < 2; attempt++) {
            for (String sql :
                    List.of("TRUNCATE rates", "SET sonmar.idempotency_key = 'rates'; INSERT INTO rates VALUES (1)")) {
                try (SqlClient client = new SqlClient(cluster.openConnection())) {
                    client.execute(sql);
                }
            }
        }
        assertThat(cluster.queryRows("TABLE rates")).hasSize(1);
    }
}
