package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.operations.OutsidePrograms;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Apache Superset's schema browser, SQL Lab and charts, on Sonmar and on PostgreSQL. */
@OutsidePrograms.Required
class SupersetTest {
    @RegisterExtension
    static final ComparedServers SERVERS = new ComparedServers();

    @Test
    void givesRepliesOfPostgres(@TempDir Path directory) throws Exception {
        try (OutsidePrograms.Run run = OutsidePrograms.startProgram(
                directory,
                "../../test-superset/bin/python",
                ClientCompatibilityTest.findScript("superset_client.py"),
                SERVERS.getPostgresUrl(),
                SERVERS.getSonmarUrl())) {
            assertThat(run.waitForOutput()).contains("All replies are equal.");
        }
    }
}
