package com.sonmar.log.runtime;

import com.sonmar.common.concurrent.HandoffBatch;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An event loop on a thread of its own. Tasks submitted after {@link #close} are discarded. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    /** A burst of tasks ends after this time, so that its messages are sent and timers run. */
    private static final long MAX_BURST_NANOS = 500_000;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isBurstScheduled = new AtomicBoolean();
    private final Executor taskQueue = this::enqueueTask;
    private final ReentrantLock taskLock = new ReentrantLock();
    private volatile @Nullable Thread loopThread;
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> failureHandler;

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
        if (Thread.currentThread() == loopThread) {
            enqueueTask(() -> runTask(task));
        } else {
            HandoffBatch.submitTask(taskQueue, () -> runTask(task));
        }
    }

    @Override
    public void executeUnordered(Runnable task) {
        if (taskLock.isHeldByCurrentThread() || !taskLock.tryLock()) {
            execute(task);
            return;
        }
        try {
            if (!executor.isShutdown()) {
                runTask(task);
            }
        } finally {
            taskLock.unlock();
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Future<?> future = executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    private void enqueueTask(Runnable task) {
        if (!executor.isShutdown()) {
            tasks.add(task);
            scheduleBurst();
        }
    }

    private void scheduleBurst() {
        if (!tasks.isEmpty() && isBurstScheduled.compareAndSet(false, true)) {
            executor.execute(() -> runTask(() -> HandoffBatch.runBurst(this::runQueuedTasks)));
        }
    }

    private void runQueuedTasks() {
        loopThread = Thread.currentThread();
        long startNanos = System.nanoTime();
        try {
            while (!tasks.isEmpty() && System.nanoTime() - startNanos < MAX_BURST_NANOS) {
                tasks.remove().run();
            }
        } finally {
            isBurstScheduled.set(false);
            scheduleBurst();
        }
    }

    private void runTask(Runnable task) {
        taskLock.lock();
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        } finally {
            taskLock.unlock();
        }
    }

    /** Runs the tasks that are due, cancels the timers and waits for the thread to end. */
    @Override
    public void close() {
        executor.execute(() -> {
            for (int count = tasks.size(); count > 0; count--) {
                tasks.remove().run();
            }
        });
        executor.close();
    }
}
