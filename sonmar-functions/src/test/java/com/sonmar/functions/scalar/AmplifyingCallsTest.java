package com.sonmar.functions.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AmplifyingCallsTest {
    @Test
    void noFunctionExhaustsASmallHeap() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        AmplifyingCalls.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.inputReader().readAllLines())
                    .singleElement()
                    .asString()
                    .matches("\\d{4,} calls");
        } finally {
            process.destroyForcibly();
        }
    }
}
