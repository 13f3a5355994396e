package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** The programs that {@code .ci/run} installs: Chromium on the PATH, and the others in one directory. */
public final class OutsidePrograms {
    private static final String DIRECTORY_VARIABLE = "SONMAR_TEST_PROGRAMS";

    @Retention(RetentionPolicy.RUNTIME)
    @EnabledIfEnvironmentVariable(named = DIRECTORY_VARIABLE, matches = ".+")
    public @interface Required {}

    /** A running program, whose output goes to {@code outputFile}. */
    public record Run(Process process, Path outputFile) implements AutoCloseable {
        public String waitForOutput() throws IOException, InterruptedException {
            assertThat(process.waitFor(3, TimeUnit.MINUTES))
                    .as("the program has ended")
                    .isTrue();
            String output = Files.readString(outputFile);
            assertThat(process.exitValue()).as(output).isZero();
            return output;
        }

        @Override
        public void close() throws InterruptedException {
            process.destroyForcibly().waitFor();
        }
    }

    private OutsidePrograms() {}

    public static Run startProgram(Path directory, String name, String... arguments) throws IOException {
        Path outputFile =
                Files.createTempFile(directory, Path.of(name).getFileName().toString(), ".log");
        ProcessBuilder builder = new ProcessBuilder(Lists.asList(
                        Path.of(System.getenv(DIRECTORY_VARIABLE)).resolve(name).toString(), arguments))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        return new Run(builder.start(), outputFile);
    }

    public static File findOnPath(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not on the PATH"));
    }
}
