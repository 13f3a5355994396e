package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Streams;
import com.sonmar.common.net.PortRange;
import com.sonmar.testing.operations.OutsidePrograms;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs the scripts in {@code src/test/open-bugs}, each of which shows one of the README's known issues on a cluster of its own, and is
 * expected to fail. They need root. {@code -Dopen-bugs=GLOB} selects some.
 */
@Tag("exclusive")
@OutsidePrograms.Required
class OpenBugTest {
    private static final Path SCRIPT_DIRECTORY =
            Path.of("src", "test", "open-bugs").toAbsolutePath();
    private static final int PASS_STATUS = 0;
    private static final int BUG_STATUS = 1;

    /** A script mostly waits for a recovery that does not come. */
    private static final int CORES_PER_SCRIPT = 3;

    private record Outcome(int status, String output) {}

    @TestFactory
    Stream<DynamicTest> showsEachOpenBug() throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_SCRIPT));
        try (DirectoryStream<Path> scripts =
                Files.newDirectoryStream(SCRIPT_DIRECTORY, System.getProperty("open-bugs", "*") + ".sh")) {
            List<DynamicTest> tests = Streams.stream(scripts)
                    .sorted()
                    .map(script -> {
                        Future<Outcome> outcome = executor.submit(() -> runScript(script));
                        return DynamicTest.dynamicTest(
                                script.getFileName().toString(), () -> checkOutcome(script, outcome.get()));
                    })
                    .toList();
            return tests.stream();
        } finally {
            executor.shutdown();
        }
    }

    /** The expected failure aborts the test. A pass fails it, unless the script says that its bug depends on timing. */
    private static void checkOutcome(Path script, Outcome outcome) throws IOException {
        if (outcome.status() == PASS_STATUS && Files.readString(script).contains("\n# The bug depends on timing.\n")) {
            return;
        }
        assertThat(outcome.status())
                .as("the status of %s, which printed:%n%s", script, outcome.output())
                .isEqualTo(BUG_STATUS);
        assertThat(outcome.output()).contains("BUG: ");
        abort(outcome.output());
    }

    private static Outcome runScript(Path script) throws IOException, InterruptedException {
        Path outputFile =
                Files.createDirectories(Path.of("target", "open-bugs")).resolve(script.getFileName() + ".log");
        try (PortRange ports = PortRange.reserve()) {
            ProcessBuilder builder = new ProcessBuilder("timeout", "15m", script.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile());
            builder.environment()
                    .putAll(Map.of(
                            "BASE_PORT", Integer.toString(ports.getBasePort()),
                            "JAVA_HOME", System.getProperty("java.home"),
                            "CLASSPATH", System.getProperty("java.class.path"),
                            "CLASS_ARCHIVE_DIRECTORY", System.getProperty("sonmar.class-archive-directory")));
            return new Outcome(builder.start().waitFor(), Files.readString(outputFile));
        }
    }
}
