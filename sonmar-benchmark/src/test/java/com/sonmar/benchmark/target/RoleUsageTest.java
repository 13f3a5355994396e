package com.sonmar.benchmark.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RoleUsageTest {
    private static final Duration PROCESS_CPU_TIME = Duration.ofMillis(200);

    @Test
    void countsTheCpuTimeOfAnExitedProcessAndOfItsReplacement() throws IOException {
        List<ProcessHandle> running = new CopyOnWriteArrayList<>();
        RoleUsage usage = new RoleUsage(() -> running);
        usage.takeSample();

        for (int index = 0; index < 2; index++) {
            Process process = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
            try {
                running.add(process.toHandle());
                await().atMost(Duration.ofMinutes(1))
                        .until(() ->
                                process.info().totalCpuDuration().orElseThrow().compareTo(PROCESS_CPU_TIME) >= 0);
                usage.takeSample();
            } finally {
                process.destroyForcibly().onExit().join();
                running.clear();
            }
        }

        assertThat(usage.readCpuTime()).isGreaterThanOrEqualTo(PROCESS_CPU_TIME.multipliedBy(2));
        assertThat(usage.getSummary().exitedCount()).isEqualTo(2);
        assertThat(usage.getSummary().coreCount()).isPositive();
    }
}
