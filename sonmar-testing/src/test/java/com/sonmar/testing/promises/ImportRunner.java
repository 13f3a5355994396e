package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.cli.Sonmar;
import com.sonmar.testing.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs {@code sonmar import} in this JVM. */
final class ImportRunner {
    private ImportRunner() {}

    /** Returns the command's output. */
    static String runImport(TestCluster cluster, int expectedExitStatus, String... arguments) {
        StringWriter output = new StringWriter();
        String url = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(Stream.concat(Stream.of("import", "--url", url), Stream.of(arguments))
                        .toArray(String[]::new));
        assertThat(exitStatus).as(output.toString()).isEqualTo(expectedExitStatus);
        return output.toString();
    }
}
