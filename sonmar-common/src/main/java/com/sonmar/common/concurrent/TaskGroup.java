package com.sonmar.common.concurrent;

import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a bounded number of virtual threads, in order of submission. The first failure cancels the rest, and
 * so does closing the group.
 */
public final class TaskGroup implements AutoCloseable {
    private final int maxThreadCount;

    /** A monitor would wake a waiting virtual thread through one more platform thread. */
    private final Lock lock = new ReentrantLock();

    private final Condition idleOrFailed = lock.newCondition();
    private final Deque<Runnable> queue = new ArrayDeque<>();
    /** Ordered, so that simulations repeat. */
    private final Set<Thread> threads = new LinkedHashSet<>();

    private @Nullable Throwable failure;
    private boolean isClosed;

    public TaskGroup(int maxThreadCount) {
        this.maxThreadCount = maxThreadCount;
    }

    /** Applies {@code function} to the elements concurrently. The first failure interrupts the other calls. */
    public static <T, R> List<R> mapConcurrently(List<T> elements, int maxThreadCount, Function<T, R> function) {
        if (elements.size() == 1) {
            return List.of(function.apply(elements.getFirst()));
        }
        Map<Integer, R> resultsByIndex = new ConcurrentSkipListMap<>();
        try (TaskGroup tasks = new TaskGroup(maxThreadCount)) {
            IntStream.range(0, elements.size())
                    .forEach(index ->
                            tasks.submit(() -> resultsByIndex.put(index, function.apply(elements.get(index)))));
            tasks.awaitCompletion();
        }
        return List.copyOf(resultsByIndex.values());
    }

    public void submit(Runnable task) {
        addTask(task, false);
    }

    /**
     * Submits {@code tasks} one after another, so that they take as few cores as {@code period} allows. Each is submitted once the group
     * is idle, or at the latest when its share of {@code period} begins. It blocks until the last one is submitted.
     */
    public void submitSpread(List<Runnable> tasks, Duration period) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < tasks.size(); index++) {
            waitUntilIdle(startNanos + period.toNanos() / tasks.size() * index);
            submit(tasks.get(index));
        }
    }

    /** Submits a task ahead of the queued ones; for the parts of a task that is already running. */
    public void submitFirst(Runnable task) {
        addTask(task, true);
    }

    /** Waits for every task, also those that tasks submit, and throws the first failure. */
    public void awaitCompletion() {
        lock.lock();
        try {
            while (isBusy()) {
                idleOrFailed.await();
            }
            if (failure != null) {
                throw SonmarException.from(failure);
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            lock.unlock();
        }
    }

    /** Like {@link #awaitCompletion()}, but returns after {@code timeout} with tasks still running. */
    public void awaitCompletion(Duration timeout) {
        waitUntilIdle(System.nanoTime() + timeout.toNanos());
        lock.lock();
        try {
            if (failure != null) {
                throw SonmarException.from(failure);
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        lock.lock();
        try {
            isClosed = true;
            threads.forEach(Thread::interrupt);
        } finally {
            lock.unlock();
        }
    }

    private boolean isBusy() {
        return !threads.isEmpty() && failure == null;
    }

    private void waitUntilIdle(long deadlineNanos) {
        lock.lock();
        try {
            for (long remainingNanos = deadlineNanos - System.nanoTime(); remainingNanos > 0 && isBusy(); ) {
                remainingNanos = idleOrFailed.awaitNanos(remainingNanos);
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            lock.unlock();
        }
    }

    /** A new thread starts outside the lock, which it needs at once. */
    private void addTask(Runnable task, boolean isFirst) {
        Thread thread = null;
        lock.lock();
        try {
            if (isFirst) {
                queue.addFirst(task);
            } else {
                queue.addLast(task);
            }
            if (!isClosed && threads.size() < maxThreadCount) {
                thread = Thread.ofVirtual().unstarted(this::runTasks);
                threads.add(thread);
            }
        } finally {
            lock.unlock();
        }
        if (thread != null) {
            thread.start();
        }
    }

    private void runTasks() {
        for (Runnable task = takeTaskOrExit(); task != null; task = takeTaskOrExit()) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                recordFailure(e);
            }
        }
    }

    private @Nullable Runnable takeTaskOrExit() {
        lock.lock();
        try {
            Runnable task = isClosed ? null : queue.pollFirst();
            if (task == null && threads.remove(Thread.currentThread()) && threads.isEmpty()) {
                idleOrFailed.signalAll();
            }
            return task;
        } finally {
            lock.unlock();
        }
    }

    private void recordFailure(Throwable cause) {
        lock.lock();
        try {
            if (failure == null) {
                failure = cause;
                close();
                idleOrFailed.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }
}
