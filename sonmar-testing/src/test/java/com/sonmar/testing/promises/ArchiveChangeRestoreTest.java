package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports and retention change rows without log entries, so a restore needs their catalog commits. */
class ArchiveChangeRestoreTest {
    @Test
    void keepsAnImportAndARetentionFromJustBeforeTheLoss(@TempDir Path directory) throws Exception {
        ParquetFileWriter writer = new ParquetFileWriter(List.of(new Column(1, "id", DataType.BIGINT, false)));
        writer.writeRowGroup(Batch.of(LongVector.of(1, 2, 3)));
        String file =
                Files.write(directory.resolve("a.parquet"), writer.finishFile()).toString();
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.shards", "3")
                .putSetting("tiering.expiry-interval", "1h")
                .putSetting("tiering.offload-interval", "1h"))) {
            cluster.execute(
                    "CREATE TABLE imported (id bigint)",
                    "INSERT INTO imported VALUES (10)",
                    "CREATE TABLE expiring (day date) WITH (time_column = 'day')",
                    "INSERT INTO expiring VALUES (current_date - 100), (current_date)",
                    "CALL sonmar.tier('expiring')",
                    "ALTER TABLE expiring SET (retention = '10 days')",
                    "CALL sonmar.expire('expiring')",
                    // Only the restored snapshot may remove the expired row.
                    "ALTER TABLE expiring RESET (retention)");
            ImportRunner.runImport(cluster, 0, "--table=imported", file);
            RestoreSteps steps = new RestoreSteps(cluster);

            steps.replaceMetadata("log-1", "log-2", "log-3");

            assertThat(steps.runRestore()).contains("No acknowledged write is lost");
            steps.startRemainingNodes();
            String query = "SELECT (SELECT count(*) FROM expiring), sum(id) FROM imported";
            assertThat(cluster.queryRows(query)).containsExactly(List.of("1", "16"));
            ImportRunner.runImport(cluster, 0, "--table=imported", file);
            assertThat(cluster.queryRows(query)).containsExactly(List.of("1", "16"));
        }
    }
}
