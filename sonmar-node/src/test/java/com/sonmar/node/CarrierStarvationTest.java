package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Computations that yield occupy both carriers of a new JVM. */
class CarrierStarvationTest {
    private static final int COMPUTATION_COUNT = 12;
    private static final int SUBMITTER_COUNT = 64;

    /** A thread's queue in the scheduler follows from how many threads have used {@link ThreadLocalRandom} before it. */
    @RepeatedTest(16)
    void virtualThreadsOfEverySubmitterStart(RepetitionInfo repetition) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Workload.class.getName(),
                        Integer.toString(repetition.getCurrentRepetition()))
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().readAllAsString()).contains("unstarted threads: 0");
    }

    static final class Workload {
        private Workload() {}

        static void main(String[] arguments) throws InterruptedException {
            Thread.startVirtualThread(() -> {}).join();
            for (int index = 0; index < COMPUTATION_COUNT; index++) {
                Thread.startVirtualThread(Workload::runComputation);
            }
            Thread.sleep(Duration.ofMillis(300));
            for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
                Thread.ofPlatform().start(ThreadLocalRandom::current).join();
            }
            CarrierWatchdog.startOnce();
            Thread.sleep(Duration.ofMillis(100));
            CountDownLatch started = new CountDownLatch(SUBMITTER_COUNT);
            for (int index = 0; index < SUBMITTER_COUNT; index++) {
                Thread.ofPlatform().start(() -> Thread.startVirtualThread(started::countDown));
            }
            System.out.println("unstarted threads: " + (started.await(30, TimeUnit.SECONDS) ? 0 : started.getCount()));
        }

        private static void runComputation() {
            Futures.sleep(Duration.ofMillis(50));
            while (true) {
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos < 1_000_000) {
                    Thread.onSpinWait();
                }
                Thread.yield();
            }
        }
    }
}
