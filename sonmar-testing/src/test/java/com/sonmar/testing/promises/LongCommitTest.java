package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.testing.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit checks the tables that it drops in the part of the log that has been offloaded since it read them. */
class LongCommitTest {
    @Test
    void rebuildFailsOnlyAfterAWriteToItsTable(@TempDir Path directory) throws SQLException {
        try (InProcessDatabase database = new InProcessDatabase(
                        directory,
                        Map.of("log.shards", "1", "tiering.interval", "1h", "tiering.offload-interval", "300ms"));
                SqlClient first = database.openClient();
                SqlClient second = database.openClient()) {
            database.execute("CREATE TABLE idle AS SELECT 1 AS id; CREATE TABLE written AS SELECT 1 AS id");
            first.execute("BEGIN; CREATE TABLE first_copy AS TABLE idle; DROP TABLE idle");
            second.execute("BEGIN; CREATE TABLE second_copy AS TABLE written; DROP TABLE written");
            database.execute("INSERT INTO written VALUES (2)");
            long endPosition = database.readEndPositions().getFirst();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> Futures.getResult(database.log.readTrimPosition(0)) >= endPosition);

            first.execute("COMMIT");
            second.assertFails("40001", "COMMIT");
            assertThat(first.queryRows(
                            "SELECT count(*) FROM first_copy UNION ALL SELECT count(*) FROM written ORDER BY 1"))
                    .containsExactly(List.of("1"), List.of("2"));
        }
    }
}
