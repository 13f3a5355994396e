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
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a bounded number of virtual threads, in order of submission. The first failure cancels the rest, and
 * so does closing the group.
 */
public final class TaskGroup implements AutoCloseable {
    private final int maxThreadCount;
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

    public synchronized void submit(Runnable task) {
        queue.addLast(task);
        startThreadIfAllowed();
    }

    /**
     * Submits {@code tasks} one after another, so that they take as few cores as {@code period} allows. Each is submitted once the group
     * is idle, or at the latest when its share of {@code period} begins. It blocks until the last one is submitted.
     */
    public synchronized void submitSpread(List<Runnable> tasks, Duration period) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < tasks.size(); index++) {
            waitUntilIdle(startNanos + period.toNanos() / tasks.size() * index);
            submit(tasks.get(index));
        }
    }

    /** Submits a task ahead of the queued ones; for the parts of a task that is already running. */
    public synchronized void submitFirst(Runnable task) {
        queue.addFirst(task);
        startThreadIfAllowed();
    }

    /** Waits for every task, also those that tasks submit, and throws the first failure. */
    public synchronized void awaitCompletion() {
        try {
            while (!threads.isEmpty() && failure == null) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        if (failure != null) {
            throw SonmarException.from(failure);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        threads.forEach(Thread::interrupt);
    }

    private void waitUntilIdle(long deadlineNanos) {
        try {
            for (long remainingNanos = deadlineNanos - System.nanoTime();
                    remainingNanos > 0 && !threads.isEmpty() && failure == null;
                    remainingNanos = deadlineNanos - System.nanoTime()) {
                wait(TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }

    private void startThreadIfAllowed() {
        if (!isClosed && threads.size() < maxThreadCount) {
            threads.add(Thread.startVirtualThread(this::runTasks));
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

    private synchronized @Nullable Runnable takeTaskOrExit() {
        Runnable task = isClosed ? null : queue.pollFirst();
        if (task == null && threads.remove(Thread.currentThread()) && threads.isEmpty()) {
            notifyAll();
        }
        return task;
    }

    private synchronized void recordFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
            close();
            notifyAll();
        }
    }
}
