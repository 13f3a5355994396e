package com.sonmar.rpc;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Timeouts that nearly never expire. The JDK's timers wake their thread when one is set or canceled, which costs a short call as
 * much as its encoding. This timer wakes only at the earliest deadline that was pending when it last ran, or for an earlier one.
 */
public final class CoarseTimeouts {
    private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final Queue<Timeout> NEW_TIMEOUTS = new ConcurrentLinkedQueue<>();
    private static volatile long wakeNanos = System.nanoTime();
    private static final Thread TIMER = Thread.ofPlatform()
            .name("timeouts")
            .daemon()
            .priority(Thread.NORM_PRIORITY)
            .start(new Timer());

    private CoarseTimeouts() {}

    private static final class Timeout {
        private final long deadlineNanos;

        /** Null once the future has completed, so that its value can be collected. */
        private volatile @Nullable Runnable action;

        Timeout(long deadlineNanos, Runnable action) {
            this.deadlineNanos = deadlineNanos;
            this.action = action;
        }
    }

    /** Like {@link CompletableFuture#completeOnTimeout}. The dependents of {@code future} must not block. */
    public static <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout) {
        Timeout task = new Timeout(System.nanoTime() + timeout.toNanos(), () -> future.complete(value));
        var _ = future.whenComplete((_, _) -> task.action = null);
        NEW_TIMEOUTS.add(task);
        if (task.deadlineNanos - wakeNanos < 0) {
            LockSupport.unpark(TIMER);
        }
        return future;
    }

    private static final class Timer implements Runnable {
        private final Queue<Timeout> pending =
                new PriorityQueue<>((left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos));

        @Override
        public void run() {
            while (true) {
                for (Timeout timeout = NEW_TIMEOUTS.poll(); timeout != null; timeout = NEW_TIMEOUTS.poll()) {
                    if (timeout.action != null) {
                        pending.add(timeout);
                    }
                }
                wakeNanos = runExpiredTimeouts();
                // A timeout that was added meanwhile may have been compared with the previous wakeNanos.
                if (NEW_TIMEOUTS.isEmpty()) {
                    LockSupport.parkNanos(wakeNanos - System.nanoTime());
                }
            }
        }

        /** Returns the next deadline. */
        private long runExpiredTimeouts() {
            for (Timeout first = pending.peek(); first != null; first = pending.peek()) {
                if (first.action instanceof Runnable action) {
                    if (first.deadlineNanos - System.nanoTime() > 0) {
                        return first.deadlineNanos;
                    }
                    action.run();
                }
                pending.remove();
            }
            return System.nanoTime() + IDLE_NANOS;
        }
    }
}
