package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.cli.Sonmar;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It requires progress under an open-loop load, so no other test may take its cores. */
@Tag("exclusive")
class ChaosTest {
    @Test
    void promisesHoldUnderRandomFaults() {
        String output = runChaos("--seed=1", "--faults=6", "--rate=20", "--temp-dir=target/clusters");
        assertThat(output.lines().toList().getLast()).startsWith("PASSED with seed 1: 0 violations");
    }

    /** Runs {@code bench chaos}, requires exit status 0 and returns its output. */
    private static String runChaos(String... options) {
        StringWriter output = new StringWriter();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("bench", "chaos"), Stream.of(options))
                        .toArray(String[]::new));
        assertThat(exitStatus).as(output.toString()).isZero();
        return output.toString();
    }
}
