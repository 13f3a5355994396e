package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.WideValues;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.execution.memory.Cancellation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanSchedulerTest {
    @Test
    void runsShortScanWhileEveryThreadHasAnEndlessStep() throws InterruptedException {
        try (ScanScheduler scheduler = new ScanScheduler(2);
                TaskGroup endlessSteps = new TaskGroup(3);
                TaskGroup shortSteps = new TaskGroup(1)) {
            ScanScheduler.Account longQuery = scheduler.new Account(false);
            CountDownLatch started = new CountDownLatch(3);
            IntStream.range(0, 3)
                    .forEach(_ -> endlessSteps.submit(() -> longQuery.runStep(() -> {
                        started.countDown();
                        Futures.sleep(Duration.ofHours(1));
                    })));
            started.await();

            ScanScheduler.Account shortScan = scheduler.new Account(false);
            CompletableFuture<String> threadName = new CompletableFuture<>();
            shortSteps.submit(() -> {
                shortScan.runStep(() -> Futures.sleep(Duration.ofMillis(10)));
                shortScan.runStep(
                        () -> threadName.complete(Thread.currentThread().getName()));
            });
            assertThat(threadName)
                    .succeedsWithin(Duration.ofMinutes(1))
                    .asString()
                    .startsWith("scan-");
        }
    }

    @Test
    void scansOfTheCacheRunAtAHigherPriorityThanQueries() {
        try (ScanScheduler scheduler = new ScanScheduler(2)) {
            assertThat(getStepPriority(scheduler.new Account(true)))
                    .isGreaterThan(getStepPriority(scheduler.new Account(false)))
                    .isLessThan(Thread.NORM_PRIORITY);
        }
    }

    private static int getStepPriority(ScanScheduler.Account account) {
        CompletableFuture<Integer> priority = new CompletableFuture<>();
        account.runLongStep(() -> priority.complete(Thread.currentThread().getPriority()));
        return priority.join();
    }

    @Test
    void runsShortScanWhileWideStepsWaitForPermits() throws InterruptedException {
        int stepCount = 200;
        try (ScanScheduler scheduler = new ScanScheduler(2);
                TaskGroup endlessSteps = new TaskGroup(stepCount)) {
            CountDownLatch started = new CountDownLatch(stepCount);
            IntStream.range(0, stepCount)
                    .forEach(_ -> endlessSteps.submit(() -> scheduler.new Account(false).runStep(() -> {
                        started.countDown();
                        while (true) {
                            WideValues.reportGrowth(1 << 30, 1, List.of());
                            Futures.sleep(Duration.ofMillis(10));
                            Cancellation.checkInterrupted();
                        }
                    })));
            assertThat(started.await(2, TimeUnit.MINUTES)).isTrue();

            ScanScheduler.Account shortScan = scheduler.new Account(false);
            assertThat(CompletableFuture.runAsync(() -> shortScan.runLongStep(() -> {}), Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    @Test
    void runsShortScanBesideMoreEndlessStepsThanThePoolHolds() throws InterruptedException {
        int stepCount = 4000;
        try (ScanScheduler scheduler = new ScanScheduler(2);
                TaskGroup endlessSteps = new TaskGroup(stepCount)) {
            ScanScheduler.Account longQuery = scheduler.new Account(false);
            CountDownLatch submitted = new CountDownLatch(stepCount);
            IntStream.range(0, stepCount)
                    .forEach(_ -> endlessSteps.submit(() -> {
                        submitted.countDown();
                        longQuery.runStep(() -> Futures.sleep(Duration.ofHours(1)));
                    }));
            submitted.await();

            ScanScheduler.Account shortScan = scheduler.new Account(false);
            shortScan.runStep(() -> Futures.sleep(Duration.ofMillis(10)));
            assertThat(CompletableFuture.runAsync(() -> shortScan.runStep(() -> {}), Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }
}
