package com.sonmar.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Opens a cluster directory that an earlier build wrote, so that a stored format cannot change unnoticed. */
class StoredClusterTest {
    private static final String ORDERS_QUERY =
            "SELECT concat_ws(' ', note, count(*), sum(total)) FROM orders GROUP BY note ORDER BY note";

    @Test
    void readsAndExtendsStoredCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, SQLException {
        try (FileSystem zip = FileSystems.newFileSystem(StoredCluster.FIXTURE)) {
            StoredCluster.copyData(zip.getPath("/"), directory);
        }
        assertThat(String.join(" ", StoredCluster.listDataFiles(directory)))
                .contains(".wal", ".parquet", ".puffin", "/entries/", "/backups/");

        try (StoredCluster cluster = StoredCluster.start(directory, "1h");
                SqlClient client = cluster.openClient("sonmar");
                SqlClient analyst = cluster.openClient("analyst")) {
            assertContent(client, "870 870");
            assertThat(client.queryValue("SELECT obj_description('orders'::regclass)"))
                    .isEqualTo("One row for each order");
            assertThat(analyst.queryValue("SELECT total FROM orders WHERE id = 7"))
                    .isEqualTo("2");
            analyst.assertFails("42501", "TABLE events");

            client.execute("INSERT INTO orders VALUES (500, 11), (1000, 100)");
            for (String procedure : List.of("resume_tiering", "tier", "compact", "expire")) {
                client.execute("CALL sonmar.%1$s('events'); CALL sonmar.%1$s('orders')".formatted(procedure));
            }
            assertContent(client, "871 980");
        }
    }

    private static void assertContent(SqlClient client, String expectedWithoutNote) throws SQLException {
        assertThat(client.queryRows("TABLE events ORDER BY id"))
                .hasSize(3000)
                .isEqualTo(client.queryRows("TABLE expected_events"));
        assertThat(client.queryRows(ORDERS_QUERY))
                .map(List::getFirst)
                .containsExactly("archived 10 20", "logged 20 100", expectedWithoutNote);

        client.execute("SET sonmar.cut = 'month_end'");
        assertThat(client.queryValue("SELECT count(*) FROM events")).isEqualTo("2500");
        assertThat(client.queryRows(ORDERS_QUERY)).map(List::getFirst).containsExactly("archived 20 40", "970 970");
        client.execute("RESET sonmar.cut");
    }
}
