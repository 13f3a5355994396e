package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/** Repeats steps on their own threads until it is closed. The first failure ends the test's wait. */
final class BackgroundTasks implements AutoCloseable {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private volatile boolean isStopping;

    interface Step {
        void run() throws Exception;
    }

    void repeatStep(Duration delay, Step step) {
        threads.execute(() -> {
            try {
                while (!isStopping) {
                    step.run();
                    Thread.sleep(delay);
                }
            } catch (Exception | AssertionError e) {
                failure.compareAndSet(null, e);
            }
        });
    }

    void waitUntil(String description, Callable<Boolean> condition) {
        await(description).atMost(WAIT_TIMEOUT).until(() -> failure.get() != null || condition.call());
        checkNoFailure();
    }

    /** Waits until {@code counter} has grown by {@code increase}. */
    void waitForIncrease(String description, LongSupplier counter, long increase) {
        long target = counter.getAsLong() + increase;
        waitUntil(description, () -> counter.getAsLong() >= target);
    }

    /** Lets each running step finish. */
    @Override
    public void close() throws InterruptedException {
        isStopping = true;
        threads.shutdown();
        boolean isTerminated = threads.awaitTermination(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        checkNoFailure();
        assertThat(isTerminated).as("all steps ended").isTrue();
    }

    private void checkNoFailure() {
        if (failure.get() != null) {
            throw new AssertionError("a background step failed: " + failure.get(), failure.get());
        }
    }
}
