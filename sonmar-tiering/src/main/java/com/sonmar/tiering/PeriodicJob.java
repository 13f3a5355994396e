package com.sonmar.tiering;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action until its thread is interrupted, and retries it sooner after a failure. */
record PeriodicJob(String name, Duration interval, Runnable action) implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicJob.class);
    private static final Duration MIN_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

    /** Waits one interval before the first run. An action that takes longer than the interval runs back to back. */
    @Override
    public void run() {
        runFrom(System.nanoTime() + getIntervalNanos());
    }

    /** Like {@link #run}, but the first run is at once. */
    void runWithoutDelay() {
        runFrom(System.nanoTime());
    }

    private long getIntervalNanos() {
        return Math.max(MIN_INTERVAL.toNanos(), interval.toNanos());
    }

    private void runFrom(long firstDueNanos) {
        long intervalNanos = getIntervalNanos();
        long dueNanos = firstDueNanos;
        while (sleepUntil(dueNanos)) {
            dueNanos = System.nanoTime() + intervalNanos;
            try {
                action.run();
            } catch (RuntimeException | Error e) {
                if (!Thread.currentThread().isInterrupted()) {
                    LOGGER.warn("{} failed and will be retried", name, e);
                }
                dueNanos = System.nanoTime() + Math.min(intervalNanos, MAX_RETRY_DELAY.toNanos());
            }
        }
    }

    private static boolean sleepUntil(long dueNanos) {
        try {
            Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
            return true;
        } catch (InterruptedException e) {
            return false;
        }
    }
}
