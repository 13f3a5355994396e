package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.cli.Sonmar;
import com.sonmar.common.net.PortRange;
import com.sonmar.metadata.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code demo} and {@code bench} commands, each on its own cluster. */
class WorkloadCommandTest {
    private static final String SMALL_DASHBOARDS_RUN =
            "bench dashboards --scale 0.001 --query-rate 3.2 --analysts 0 --warm-up 0s --duration 5s --timeout 2m --checks 1000 --heap 4GiB";

    private static final String NO_WRONG_ANSWER = "Checked [1-9]\\d* answers at their own cuts: 0 wrong";

    /** Halves the CPU time of a short run. The other runs keep the vectorized code and the optimizing compiler. */
    private static final String C1_ONLY = Stream.of(Role.values())
            .map(role -> " --jvm-option %1$s=-XX:TieredStopAtLevel=1 --jvm-option %1$s=-XX:MaxVectorSize=16"
                    .formatted(role.getLabel()))
            .collect(Collectors.joining());

    @TempDir
    Path directory;

    @Test
    void demoVerifiesItsAnswers() {
        assertThat(runCommand("demo --duration 1s" + C1_ONLY))
                .contains("Refunds per channel", "psql -h 127.0.0.1", "answers were verified");
    }

    @Test
    void dashboardsBenchmarkReportsTheColdStartAndReusesItsHistory(@TempDir Path historyDirectory) {
        try (PortRange ports = PortRange.reserve()) {
            String command = "%s --fill import --history-dir %s --base-port %d"
                    .formatted(SMALL_DASHBOARDS_RUN + C1_ONLY, historyDirectory, ports.getBasePort());

            assertThat(runCommand(command))
                    .contains("Cold start: 0 of 16 panels failed", "+5 s: ", "The shapes with the highest p99")
                    .containsPattern(NO_WRONG_ANSWER)
                    .doesNotContain("Reusing");
            assertThat(runCommand(command.replace("--warm-up 0s", "--warm-up 5s")))
                    .contains("Reusing the history", "us per query")
                    .containsPattern(NO_WRONG_ANSWER)
                    .containsPattern("Read from the object store: \\d")
                    .doesNotContain("Loading ", "NaN");
        }
    }

    @Test
    void variedWorkloadChecksItsAnswersAgainstScans() {
        assertThat(runCommand(SMALL_DASHBOARDS_RUN + " --workload varied"))
                .contains("Cold start: 0 of ", ": 0 wrong")
                .containsPattern("Checking [1-9]\\d* answers against sonmar.cache = off")
                .doesNotContain("could not be checked", "Failed changes");
    }

    @Test
    void failoverBenchmarkReportsEachFaultAndItsEnd() {
        assertThat(runCommand(SMALL_DASHBOARDS_RUN.replace("dashboards", "failover") + C1_ONLY
                        + " --fill import --downtime 1s --faults add-column,wipe:worker-1"))
                .containsPattern("(?s)panels due after.*add-column.*drop-column.*wipe:worker-1.*return")
                .containsPattern(NO_WRONG_ANSWER);
    }

    @Test
    void ingestBenchmarkVerifiesTheRowCount() {
        assertThat(
                        runCommand(
                                "bench ingest --mode upsert --keys 5000 --request-rows 500 --rate 5000 --warm-up 0s --duration 2s"))
                .containsPattern("the table has ([\\d,]+), expected \\1\\R\\d+ rows/s\\R$");
    }

    @Test
    void metadataBenchmarkVerifiesItsPlans() {
        assertThat(runCommand("bench metadata --files 30000 --commits 20 --heap 3GiB --set object-store.latency=0"))
                .containsPattern("commit p99: \\d+ ms\\R$");
    }

    @Test
    void tablesBenchmarkVerifiesItsRowCounts() {
        assertThat(runCommand("bench tables --tables 10 --rate 200 --duration 500ms --heap 3GiB" + C1_ONLY))
                .contains("10 tables created in ");
    }

    private String runCommand(String command) {
        StringWriter output = new StringWriter();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute(Stream.concat(Stream.of(command.split(" ")), Stream.of("--temp-dir", directory.toString()))
                        .toArray(String[]::new));
        assertThat(exitStatus).as(output.toString()).isZero();
        assertThat(directory).isEmptyDirectory();
        return output.toString();
    }
}
