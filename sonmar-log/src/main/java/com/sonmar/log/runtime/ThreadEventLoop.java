package com.sonmar.log.runtime;

import com.sonmar.common.concurrent.HandoffBatch;
import java.time.Duration;
import java.util.Comparator;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop with a thread of its own. While it is idle, tasks from another thread's {@link HandoffBatch} run on that thread at the
 * end of its burst, which saves two wakeups for each message. Tasks submitted after {@link #close} are discarded.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    /** A burst of tasks ends after this time, so that its messages are sent and timers run. */
    private static final long MAX_BURST_NANOS = 500_000;

    private final Deque<Runnable> tasks = new ConcurrentLinkedDeque<>();
    private final AtomicBoolean isBurstScheduled = new AtomicBoolean();
    private final Executor burstReceiver = this::receiveBurst;
    private final ReentrantLock taskLock = new ReentrantLock();
    private final NavigableSet<TimedTask> timers =
            new TreeSet<>(Comparator.comparingLong(TimedTask::dueNanos).thenComparingLong(TimedTask::sequence));
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> failureHandler;
    private long timerCount;

    /** Most timers are canceled, so the thread is notified only of one that is due before this wakeup. */
    private @Nullable Future<?> wakeup;

    private long wakeupNanos;

    private record TimedTask(long dueNanos, long sequence, Runnable task) {}

    /** Starts the thread. {@code failureHandler} gets, on that thread, whatever a task throws. */
    public ThreadEventLoop(String threadName, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(threadName).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        if (executor.isShutdown()) {
            return;
        }
        if (taskLock.isHeldByCurrentThread()) {
            tasks.add(task);
        } else if (HandoffBatch.isInBurst()) {
            HandoffBatch.submitTask(burstReceiver, () -> runTask(task));
        } else {
            tasks.add(task);
            scheduleBurst();
        }
    }

    @Override
    public void executeUnordered(Runnable task) {
        if (taskLock.isHeldByCurrentThread() || !taskLock.tryLock()) {
            if (!executor.isShutdown()) {
                tasks.addFirst(task);
                scheduleBurst();
            }
            return;
        }
        try {
            if (!executor.isShutdown()) {
                runTask(task);
            }
        } finally {
            releaseLock();
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        taskLock.lock();
        try {
            TimedTask timer = new TimedTask(getNanos() + delay.toNanos(), timerCount++, task);
            timers.add(timer);
            scheduleWakeup();
            return () -> timers.remove(timer);
        } finally {
            releaseLock();
        }
    }

    private void scheduleWakeup() {
        if (timers.isEmpty() || (wakeup != null && wakeupNanos <= timers.first().dueNanos())) {
            return;
        }
        if (wakeup != null) {
            wakeup.cancel(false);
        }
        wakeupNanos = timers.first().dueNanos();
        wakeup = executor.schedule(() -> runBurst(this::runDueTimers), wakeupNanos - getNanos(), TimeUnit.NANOSECONDS);
    }

    private void runDueTimers() {
        long nowNanos = getNanos();
        while (!timers.isEmpty() && timers.first().dueNanos() <= nowNanos) {
            runTask(timers.removeFirst().task());
        }
        wakeup = null;
        scheduleWakeup();
    }

    private void receiveBurst(Runnable burstTasks) {
        tasks.add(burstTasks);
        if (taskLock.tryLock()) {
            try {
                if (!executor.isShutdown()) {
                    HandoffBatch.runBurst(this::runQueuedTasks);
                }
            } finally {
                releaseLock();
            }
        }
    }

    /** A thread that finds the lock held leaves its task to the holder. */
    private void releaseLock() {
        taskLock.unlock();
        scheduleBurst();
    }

    private void scheduleBurst() {
        if (!tasks.isEmpty() && !taskLock.isLocked() && isBurstScheduled.compareAndSet(false, true)) {
            executor.execute(() -> runBurst(() -> isBurstScheduled.set(false)));
        }
    }

    private void runBurst(Runnable firstTask) {
        taskLock.lock();
        try {
            runTask(() -> HandoffBatch.runBurst(() -> {
                firstTask.run();
                runQueuedTasks();
            }));
        } finally {
            releaseLock();
        }
    }

    private void runQueuedTasks() {
        long startNanos = System.nanoTime();
        while (!tasks.isEmpty()) {
            runTask(tasks.remove());
            if (System.nanoTime() - startNanos >= MAX_BURST_NANOS) {
                break;
            }
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }

    /** Runs the tasks that are due, cancels the timers and waits for the thread to end. */
    @Override
    public void close() {
        executor.execute(() -> runBurst(() -> {
            for (int count = tasks.size(); count > 0; count--) {
                runTask(tasks.remove());
            }
        }));
        executor.close();
        // Another thread may still be running a burst.
        taskLock.lock();
        taskLock.unlock();
    }
}
